"""Model-written voice commands with model-labelled expected calls, for any synthetic home."""

import random
from dataclasses import dataclass, field, replace
from typing import Any

from bench.harness.applications import Device
from bench.measure.homes import Home

# The domain that a tool addresses without a `domain` argument, by the prefix of its name.
TOOL_DOMAINS = {"light", "fan", "climate", "media_player", "todo", "vacuum"}
DURATION_UNITS_S = {"hours": 3600, "minutes": 60, "seconds": 1}


@dataclass
class Command:
    # May have the fields {name} and {area} of a device of `domain`.
    text: str
    # The end of the tool's name.
    tool: str
    domain: str | None = None
    arguments: dict[str, Any] = field(default_factory=dict)
    # The devices that the call must select. None if any are right.
    device_names: set[str] | None = None

    def check_call(self, home: Home, name: str, arguments: dict[str, Any]) -> bool:
        duration_s = sum(
            value * unit_s for key, unit_s in DURATION_UNITS_S.items() if isinstance(value := arguments.get(key), int)
        )
        actual = {**arguments, "duration_s": duration_s}
        if not name.endswith(self.tool):
            return False
        if any(str(actual.get(key)).lower() != str(value).lower() for key, value in self.arguments.items()):
            return False
        return self.device_names is None or select_devices(home.devices, name, arguments) == self.device_names


def select_devices(devices: list[Device], tool_name: str, arguments: dict[str, Any]) -> set[str]:
    """Return the devices that match all of the call's filters. No device has a floor or a class."""
    if arguments.get("floor") or arguments.get("device_class"):
        return set()
    namespace = tool_name.partition("__")[0]
    domains = arguments.get("domain") or ([namespace] if namespace in TOOL_DOMAINS else [])
    expected_name, expected_area = (str(arguments.get(key) or "").lower() for key in ("name", "area"))
    return {
        device.name
        for device in devices
        if expected_name in ("", device.name.lower())
        and expected_area in ("", device.area.lower())
        and (not domains or device.domain in domains)
    }


def list_commands(home: Home, rng: random.Random) -> list[Command]:
    """Return each command that home supports, for one of its devices."""
    commands = []
    for command in COMMANDS:
        devices = [device for device in home.devices if device.domain == command.domain]
        is_generic = command.domain is not None and "{" not in command.text
        if is_generic:
            devices = [device for device in devices if device.area == home.satellite_area]
        if command.domain is None:
            commands += [command] if home.satellite_area or "Timer" not in command.tool else []
        elif devices:
            device = rng.choice(devices)
            names = {
                device.name if "{name}" in command.text else other.name
                for other in devices
                if other.area == device.area
            }
            text = command.text.format(name=device.name.lower(), area=device.area.lower())
            is_query = command.tool in ("GetLiveContext", "get_items")
            commands.append(replace(command, text=text, device_names=None if is_query else names))
    return commands


COMMANDS = [
    Command("Switch on the {name}.", "TurnOn", "light"),
    Command("Turn on the {name}.", "TurnOn", "light"),
    Command("{name} on, please.", "TurnOn", "light"),
    Command("Turn the {name} on.", "TurnOn", "light"),
    Command("Start the {name}.", "TurnOn", "switch"),
    Command("Turn on the {name}.", "TurnOn", "fan"),
    Command("Put the light on in the {area}.", "TurnOn", "light"),
    Command("Turn on the lights in the {area}.", "TurnOn", "light"),
    Command("Turn on the lights.", "TurnOn", "light"),
    Command("Could you switch the {name} on?", "TurnOn", "light"),
    Command("Lock the {name}.", "TurnOn", "lock"),
    Command("Switch on the {name}.", "TurnOn", "switch"),
    Command("Switch off the {name}.", "TurnOff", "light"),
    Command("Turn off the {name}.", "TurnOff", "light"),
    Command("{name} off.", "TurnOff", "light"),
    Command("Turn the {name} off.", "TurnOff", "light"),
    Command("Turn off the {name}.", "TurnOff", "switch"),
    Command("Turn off the {name}.", "TurnOff", "fan"),
    Command("Switch off the lights in the {area}.", "TurnOff", "light"),
    Command("Turn off the lights.", "TurnOff", "light"),
    Command("Unlock the {name}.", "TurnOff", "lock"),
    Command("Please turn off the {name}.", "TurnOff", "light"),
    Command("Set the {name} to 40 percent.", "LightSet", "light", {"brightness": 40}),
    Command("Dim the {name} to 10 percent.", "LightSet", "light", {"brightness": 10}),
    Command("Set the brightness of the {name} to 75.", "LightSet", "light", {"brightness": 75}),
    Command("Make the {name} blue.", "LightSet", "light", {"color": "blue"}),
    Command("Change the {name} to red.", "LightSet", "light", {"color": "red"}),
    Command("Set the color of the {name} to green.", "LightSet", "light", {"color": "green"}),
    Command("Set the {name} to 21 degrees.", "SetTemperature", "climate", {"temperature": 21}),
    Command("Heat the {area} to 19 degrees.", "SetTemperature", "climate", {"temperature": 19}),
    Command("Change the {name}'s temperature to 23.", "SetTemperature", "climate", {"temperature": 23}),
    Command("Set the {name} to 50 percent.", "FanSetSpeed", "fan", {"percentage": 50}),
    Command("Run the fan in the {area} at 100 percent.", "FanSetSpeed", "fan", {"percentage": 100}),
    Command("Set the {name} to 30 percent.", "SetPosition", "cover", {"position": 30}),
    Command("Move the {name} to position 80.", "SetPosition", "cover", {"position": 80}),
    Command("Stop the {name}.", "StopMoving", "cover"),
    Command("Start a timer for five minutes.", "StartTimer", None, {"duration_s": 300}),
    Command("Set a 45 second timer.", "StartTimer", None, {"duration_s": 45}),
    Command("Set a timer for two hours.", "StartTimer", None, {"duration_s": 7200}),
    Command("Start a pasta timer for 12 minutes.", "StartTimer", None, {"duration_s": 720}),
    Command("Cancel the timer.", "CancelTimer"),
    Command("Cancel all timers.", "CancelAllTimers"),
    Command("Pause the timer.", "HassPauseTimer"),
    Command("Resume the timer.", "UnpauseTimer"),
    Command("Add three minutes to the timer.", "IncreaseTimer", None, {"duration_s": 180}),
    Command("How much time is left on the timer?", "TimerStatus"),
    Command("Pause the {name}.", "MediaPause", "media_player"),
    Command("Resume playback on the {name}.", "MediaUnpause", "media_player"),
    Command("Skip to the next song on the {name}.", "MediaNext", "media_player"),
    Command("Play the previous track on the {name}.", "MediaPrevious", "media_player"),
    Command("Set the volume of the {name} to 20 percent.", "SetVolume", "media_player", {"volume_level": 20}),
    Command("Mute the {name}.", "PlayerMute", "media_player"),
    Command("Unmute the {name}.", "PlayerUnmute", "media_player"),
    Command("Add milk to the {name}.", "ListAddItem", "todo", {"item": "milk"}),
    Command("Put apples on my {name}.", "ListAddItem", "todo", {"item": "apples"}),
    Command("Remove bread from the {name}.", "ListRemoveItem", "todo", {"item": "bread"}),
    Command("Mark eggs as done on the {name}.", "ListCompleteItem", "todo", {"item": "eggs"}),
    Command("What is on the {name}?", "get_items", "todo"),
    Command("Is the {name} locked?", "GetLiveContext", "lock"),
    Command("How warm is it in the {area}?", "GetLiveContext", "sensor"),
    Command("Is the {name} on?", "GetLiveContext", "light"),
    Command("What time is it?", "GetDateTime"),
    Command("What is today's date?", "GetDateTime"),
    Command("Broadcast that dinner is ready.", "broadcast"),
    Command("Start the {name}.", "VacuumStart", "vacuum"),
    Command("Send the {name} back to its base.", "ReturnToBase", "vacuum"),
    Command("Open the {name}.", "TurnOn", "cover"),
    Command("Close the {name}.", "TurnOff", "cover"),
]
