"""Model-written voice commands with model-labelled expected calls, and the home that they address."""

from dataclasses import dataclass, field
from typing import Any

# By name: the domain and the area. The recorded home must have these devices, with its satellite in the kitchen.
DEVICES = {
    "Coffee Machine": ("switch", "Kitchen"),
    "Bathroom Fan": ("fan", "Bathroom"),
    "Bedside Lamp": ("light", "Bedroom"),
    "Ceiling Light": ("light", "Living Room"),
    "Hall Light": ("light", "Hall"),
    "Front Door": ("lock", ""),
    "Bedroom Blind": ("cover", "Bedroom"),
    "Thermostat": ("climate", "Living Room"),
    "Kitchen Light": ("light", "Kitchen"),
    "Desk Lamp": ("light", "Study"),
    "Balcony Temperature": ("sensor", "Balcony"),
    "Shopping list": ("todo", ""),
    "Walkman": ("media_player", ""),
}
# The domain that a tool addresses without a `domain` argument, by the prefix of its name.
TOOL_DOMAINS = {"light", "fan", "climate", "media_player", "todo"}
DURATION_UNITS_S = {"hours": 3600, "minutes": 60, "seconds": 1}


@dataclass
class Command:
    text: str
    # The end of the tool's name.
    tool: str
    device: str | None = None
    arguments: dict[str, Any] = field(default_factory=dict)

    def check_call(self, name: str, arguments: dict[str, Any], is_lenient: bool) -> bool:
        """With is_lenient, an invented floor or device_class does not make the call wrong."""
        duration_s = sum(
            value * unit_s for key, unit_s in DURATION_UNITS_S.items() if isinstance(value := arguments.get(key), int)
        )
        actual = {**arguments, "duration_s": duration_s}
        if not name.endswith(self.tool):
            return False
        if any(str(actual.get(key)).lower() != str(value).lower() for key, value in self.arguments.items()):
            return False
        if self.device is None:
            return True
        if not is_lenient and (arguments.get("floor") or arguments.get("device_class")):
            return False
        return select_devices(name, arguments) == {self.device}


def select_devices(tool_name: str, arguments: dict[str, Any]) -> set[str]:
    """Return the devices that match all of the call's filters."""
    namespace = tool_name.partition("__")[0]
    domains = arguments.get("domain") or ([namespace] if namespace in TOOL_DOMAINS else [])
    expected_name, expected_area = (str(arguments.get(key) or "").lower() for key in ("name", "area"))
    return {
        name
        for name, (domain, area) in DEVICES.items()
        if expected_name in ("", name.lower())
        and expected_area in ("", area.lower())
        and (not domains or domain in domains)
    }


COMMANDS = [
    Command("Switch on the desk lamp.", "TurnOn", "Desk Lamp"),
    Command("Turn on the hall light.", "TurnOn", "Hall Light"),
    Command("Bedside lamp on, please.", "TurnOn", "Bedside Lamp"),
    Command("Turn the ceiling light on.", "TurnOn", "Ceiling Light"),
    Command("Start the coffee machine.", "TurnOn", "Coffee Machine"),
    Command("Turn on the bathroom fan.", "TurnOn", "Bathroom Fan"),
    Command("Put the light on in the study.", "TurnOn", "Desk Lamp"),
    Command("Turn on the lights in the bedroom.", "TurnOn", "Bedside Lamp"),
    Command("Turn on the lights.", "TurnOn", "Kitchen Light"),
    Command("Could you switch the kitchen light on?", "TurnOn", "Kitchen Light"),
    Command("Lock the front door.", "TurnOn", "Front Door"),
    Command("Switch on the coffee machine.", "TurnOn", "Coffee Machine"),
    Command("Switch off the desk lamp.", "TurnOff", "Desk Lamp"),
    Command("Turn off the hall light.", "TurnOff", "Hall Light"),
    Command("Bedside lamp off.", "TurnOff", "Bedside Lamp"),
    Command("Turn the ceiling light off.", "TurnOff", "Ceiling Light"),
    Command("Turn off the coffee machine.", "TurnOff", "Coffee Machine"),
    Command("Turn off the bathroom fan.", "TurnOff", "Bathroom Fan"),
    Command("Switch off the lights in the living room.", "TurnOff", "Ceiling Light"),
    Command("Turn off the lights.", "TurnOff", "Kitchen Light"),
    Command("Unlock the front door.", "TurnOff", "Front Door"),
    Command("Please turn off the kitchen light.", "TurnOff", "Kitchen Light"),
    Command("Set the desk lamp to 40 percent.", "LightSet", "Desk Lamp", {"brightness": 40}),
    Command("Dim the bedside lamp to 10 percent.", "LightSet", "Bedside Lamp", {"brightness": 10}),
    Command("Set the brightness of the hall light to 75.", "LightSet", "Hall Light", {"brightness": 75}),
    Command("Make the ceiling light blue.", "LightSet", "Ceiling Light", {"color": "blue"}),
    Command("Change the kitchen light to red.", "LightSet", "Kitchen Light", {"color": "red"}),
    Command("Set the color of the desk lamp to green.", "LightSet", "Desk Lamp", {"color": "green"}),
    Command("Set the thermostat to 21 degrees.", "SetTemperature", "Thermostat", {"temperature": 21}),
    Command("Heat the living room to 19 degrees.", "SetTemperature", "Thermostat", {"temperature": 19}),
    Command("Change the thermostat's temperature to 23.", "SetTemperature", "Thermostat", {"temperature": 23}),
    Command("Set the bathroom fan to 50 percent.", "FanSetSpeed", "Bathroom Fan", {"percentage": 50}),
    Command("Run the fan in the bathroom at 100 percent.", "FanSetSpeed", "Bathroom Fan", {"percentage": 100}),
    Command("Set the bedroom blind to 30 percent.", "SetPosition", "Bedroom Blind", {"position": 30}),
    Command("Move the bedroom blind to position 80.", "SetPosition", "Bedroom Blind", {"position": 80}),
    Command("Stop the bedroom blind.", "StopMoving", "Bedroom Blind"),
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
    Command("Pause the Walkman.", "MediaPause", "Walkman"),
    Command("Resume playback on the Walkman.", "MediaUnpause", "Walkman"),
    Command("Skip to the next song on the Walkman.", "MediaNext", "Walkman"),
    Command("Play the previous track on the Walkman.", "MediaPrevious", "Walkman"),
    Command("Set the volume of the Walkman to 20 percent.", "SetVolume", "Walkman", {"volume_level": 20}),
    Command("Mute the Walkman.", "PlayerMute", "Walkman"),
    Command("Unmute the Walkman.", "PlayerUnmute", "Walkman"),
    Command("Add milk to the shopping list.", "ListAddItem", "Shopping list", {"item": "milk"}),
    Command("Put apples on my shopping list.", "ListAddItem", "Shopping list", {"item": "apples"}),
    Command("Remove bread from the shopping list.", "ListRemoveItem", "Shopping list", {"item": "bread"}),
    Command("Mark eggs as done on the shopping list.", "ListCompleteItem", "Shopping list", {"item": "eggs"}),
    Command("What is on the shopping list?", "get_items"),
    Command("Is the front door locked?", "GetLiveContext"),
    Command("How warm is it on the balcony?", "GetLiveContext"),
    Command("Is the hall light on?", "GetLiveContext"),
    Command("What time is it?", "GetDateTime"),
    Command("What is today's date?", "GetDateTime"),
    Command("Broadcast that dinner is ready.", "broadcast"),
]
