"""Model-written and model-labelled tasks of a home assistant: questions about house.txt, and device commands."""

from pathlib import Path
from typing import Any

HOUSE_TEXT = (Path(__file__).parent / "house.txt").read_text()
REFUSAL = r"^no\b|\bnot\b|\bnever\b|forbidden|prohibited|n't|cannot"
# Each question has a pattern that a right answer contains, and that the question does not give away.
QUESTIONS = {
    "Which building is the office in?": r"\bmill\b",
    "When does the office open?": r"8[:.]30",
    "Until what time can I go to the office?": r"16[:.]00|4(:00)? ?p\.?m",
    "Can I visit the office on Saturday?": REFUSAL + "|closed",
    "What is the office's extension?": r"\b410\b",
    "I lost my key. What will a new one cost?": r"\b35\b",
    "How much is a new access card?": r"\b15\b",
    "Where is the fire assembly point?": "tennis",
    "May I take the lift when there is a fire?": REFUSAL,
    "On which day is the fire alarm tested?": "thursday",
    "Where can I find a defibrillator?": r"\beast\b",
    "A pipe has burst. Which number do I call?": r"\b333\b",
    "Where is the water valve?": "bathroom",
    "When do quiet hours start?": r"23[:.]00|11(:00)? ?p\.?m",
    "When are quiet hours over?": r"6[:.]30",
    "May I drill on a Sunday?": REFUSAL,
    "How early must I tell my neighbors about a party?": r"\b(four|4)\b",
    "On which day is general waste collected?": "monday",
    "When do they pick up paper?": "wednesday",
    "Which day is glass day?": "saturday",
    "What color are the bins for food scraps?": "green",
    "Where do I put old batteries?": r"\bred\b|shed",
    "In which months can I get rid of a sofa?": r"may.*october",
    "Where is the laundry?": r"\bwest\b",
    "When does the laundry close?": r"20[:.]30|8[:.]30 ?p\.?m",
    "What does one wash cost?": r"\b(3|three)\b",
    "How long may I use the drying room?": r"\b36\b",
    "How much is a parking space?": r"\b45\b",
    "Where can my visitors park?": "blue",
    "For how long may a visitor park?": r"\b(12|twelve)\b",
    "How many chargers for electric cars are there?": r"\b(six|6)\b",
    "Where can I charge my car?": "north",
    "Can I leave my bicycle in the corridor?": REFUSAL,
    "How many nights can a friend stay without registering?": r"\b28\b",
    "Which building has the guest flat?": "south",
    "What is the price of the guest flat?": r"\b22\b",
    "May I sublet my flat?": REFUSAL,
    "How many cats may I keep?": r"\b(three|3)\b",
    "How many dogs are allowed per household?": r"\b(two|2)\b",
    "Can my dog come to the playground?": REFUSAL,
    "May I keep a snake?": REFUSAL,
    "How soon is an urgent repair made?": r"\b18\b",
    "How long does an ordinary repair take?": r"\b14\b|two weeks",
    "Who must approve a new floor?": "board",
    "When is the heating turned on?": "september",
    "When does the heating stop?": r"10(th)? (of )?may|may 10",
    "In which month are the water meters read?": "february",
    "Who lends radiator keys?": "caretaker",
    "How many people fit in the common hall?": r"\b65\b",
    "What is the deposit for the common hall?": r"\b70\b",
    "When is the sauna hot?": "friday",
    "How old must I be to use the gym?": r"\b17\b",
    "When does the workshop close?": r"19[:.]00|7(:00)? ?p\.?m",
    "Where may I have a barbecue?": "roof",
    "Can I barbecue on my balcony?": REFUSAL,
    "How many books can I borrow?": r"\b(five|5)\b",
    "How long does a parcel stay in the locker?": r"\b(seven|7)\b",
    "What is the guest Wi-Fi called?": "orchard",
    "When is the rent due?": r"third|\b3(rd)?\b",
    "What is the fee for paying late?": r"\b(9|nine)\b",
    "In which month is the annual meeting?": "april",
    "How many members does the board have?": r"eleven|\b11\b",
    "How many hours of gardening do we owe?": r"\b(eight|8)\b",
    "How far from an entrance must I be to smoke?": r"\b(ten|10)\b",
    "When is the gate locked?": "midnight",
    "How soon will the office answer my complaint?": r"\b(20|twenty)\b",
}

ROOMS = ["kitchen", "bedroom", "hallway", "living room"]
ROOM = {"type": "string", "enum": ROOMS}
INTEGER = {"type": "integer"}


def create_tool(name: str, description: str, **properties: Any) -> dict[str, Any]:
    parameters = {"type": "object", "properties": properties, "required": list(properties)}
    return {"type": "function", "function": {"name": name, "description": description, "parameters": parameters}}


TOOLS = [
    create_tool("turn_on_light", "Turns on the light of a room.", room=ROOM),
    create_tool("turn_off_light", "Turns off the light of a room.", room=ROOM),
    create_tool("set_brightness", "Dims the light of a room to a percentage.", room=ROOM, percent=INTEGER),
    create_tool("set_temperature", "Sets the thermostat of a room, in degrees Celsius.", room=ROOM, degrees=INTEGER),
    create_tool("get_temperature", "Reads the temperature of a room.", room=ROOM),
    create_tool("open_blinds", "Opens the blinds of a room.", room=ROOM),
    create_tool("close_blinds", "Closes the blinds of a room.", room=ROOM),
    create_tool("start_timer", "Starts a countdown timer.", minutes=INTEGER),
    create_tool("add_shopping_item", "Adds an item to the shopping list.", item={"type": "string"}),
    create_tool("set_volume", "Sets the speaker's volume to a percentage.", percent=INTEGER),
]
# For each tool: its phrasings, and the name and the values of its argument besides the room.
PHRASINGS: dict[str, tuple[list[str], str, list[Any]]] = {
    "turn_on_light": (
        ["Turn on the {room} light.", "Lights on in the {room}, please.", "I need light in the {room}."],
        "",
        [],
    ),
    "turn_off_light": (["Switch off the {room} light.", "{room} lights off", "Make it dark in the {room}."], "", []),
    "set_brightness": (
        ["Dim the {room} to {value} percent.", "Set the {room} light to {value}%.", "{room} brightness {value}"],
        "percent",
        [30, 75, 10],
    ),
    "set_temperature": (
        ["Set the {room} to {value} degrees.", "Heat the {room} to {value}.", "I want {value} degrees in the {room}."],
        "degrees",
        [21, 18, 23],
    ),
    "get_temperature": (
        ["How warm is the {room}?", "What is the temperature in the {room}?", "Is the {room} cold?"],
        "",
        [],
    ),
    "open_blinds": (["Open the {room} blinds.", "Raise the blinds in the {room}.", "{room} blinds up"], "", []),
    "close_blinds": (
        ["Close the blinds in the {room}.", "Lower the {room} blinds.", "Shut the {room} blinds."],
        "",
        [],
    ),
    "start_timer": (
        ["Set a timer for {value} minutes.", "Count down {value} minutes.", "Tell me when {value} minutes are up."],
        "minutes",
        [5, 12, 45],
    ),
    "add_shopping_item": (
        ["Add {value} to my shopping list.", "We need to buy {value}.", "Put {value} on the list."],
        "item",
        ["milk", "rice", "soap"],
    ),
    "set_volume": (
        ["Volume to {value} percent.", "Set the speaker to {value}%.", "Play it at volume {value}."],
        "percent",
        [20, 55, 80],
    ),
}


def list_commands() -> list[tuple[str, str, dict[str, Any]]]:
    """Return each command's text, with the expected tool and arguments."""
    commands: list[tuple[str, str, dict[str, Any]]] = []
    for name, (phrasings, key, values) in PHRASINGS.items():
        for index, phrasing in enumerate(phrasings * 2):
            room = ROOMS[len(commands) % len(ROOMS)]
            value = values[(index + index // len(phrasings)) % len(values)] if values else None
            arguments = ({"room": room} if "{room}" in phrasing else {}) | ({key: value} if key else {})
            commands.append((phrasing.format(room=room, value=value), name, arguments))
    return commands
