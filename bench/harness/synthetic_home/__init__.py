"""A custom integration that runs inside Home Assistant, and replaces its exposed devices and its voice satellite.

A device has the state of a demo entity of its domain. Calls of its services have no effect.
"""

from typing import Any

from homeassistant.components.homeassistant.exposed_entities import async_expose_entity
from homeassistant.components.intent import async_register_timer_handler
from homeassistant.core import SupportsResponse
from homeassistant.helpers import area_registry, device_registry, entity_registry

DOMAIN = "synthetic_home"


async def async_setup(hass: Any, _config: Any) -> bool:
    areas, entities = area_registry.async_get(hass), entity_registry.async_get(hass)
    entity_ids: list[str] = []

    async def set_devices(call: Any) -> None:
        while entity_ids:
            hass.states.async_remove(entity_ids[-1])
            entities.async_remove(entity_ids.pop())
        for state in hass.states.async_all():
            async_expose_entity(hass, "conversation", state.entity_id, False)
        for device in call.data["devices"]:
            name, domain = device["name"], device["domain"]
            states = hass.states.async_all(domain)
            model = max(states, key=lambda state: state.attributes.get("supported_features", 0), default=None)
            entity_id = entities.async_get_or_create(domain, DOMAIN, name, original_name=name).entity_id
            area_id = areas.async_get_or_create(device["area"]).id if device["area"] else None
            entities.async_update_entity(entity_id, area_id=area_id)
            attributes = {**(model.attributes if model else {}), "friendly_name": name}
            hass.states.async_set(entity_id, model.state if model else "0", attributes)
            async_expose_entity(hass, "conversation", entity_id, True)
            entity_ids.append(entity_id)

    async def create_satellite(call: Any) -> dict[str, str]:
        devices, area = device_registry.async_get(hass), call.data["area"]
        entry_id = hass.config_entries.async_entries("demo")[0].entry_id
        device = devices.async_get_or_create(config_entry_id=entry_id, identifiers={(DOMAIN, area)}, name=area)
        devices.async_update_device(device.id, area_id=areas.async_get_or_create(area).id)
        async_register_timer_handler(hass, device.id, lambda *_: None)
        return {"device_id": device.id}

    hass.services.async_register(DOMAIN, "set_devices", set_devices)
    hass.services.async_register(DOMAIN, "create_satellite", create_satellite, supports_response=SupportsResponse.ONLY)
    return True
