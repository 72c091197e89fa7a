"""Model-written requests for JSON formats and calls, with model-labelled expected values.

An expected string must occur in the actual one, ignoring case. None stands for an absent or empty value, and a tuple
for alternatives.
"""

import json
from dataclasses import dataclass
from typing import Any

STRING, INTEGER, NUMBER, BOOLEAN = ({"type": name} for name in ("string", "integer", "number", "boolean"))
EMPTY_VALUES: list[Any] = [None, "", [], {}]
# The later tasks were written after the grammar. See journal/output-rule.md.
TUNED_FORMAT_COUNT, TUNED_CALL_COUNT = 24, 8
UNSTATED_TEXTS = ("none", "n/a", "unknown", "not ", "null")


@dataclass
class OutputRequest:
    group: str
    is_held_out: bool
    body: dict[str, Any]
    # The answer's JSON, or the call with "name" and "arguments", or None if no call is right.
    expected: Any


def create_object(optional: dict[str, Any] | None = None, **required: Any) -> dict[str, Any]:
    return {"type": "object", "properties": required | (optional or {}), "required": list(required)}


def create_array(items: Any) -> dict[str, Any]:
    return {"type": "array", "items": items}


def create_enum(names: str) -> dict[str, Any]:
    return {"type": "string", "enum": names.split()}


def allow_null(schema: Any) -> dict[str, Any]:
    return {"anyOf": [schema, {"type": "null"}]}


def is_match(expected: Any, actual: Any) -> bool:
    match expected:
        case tuple():
            return any(is_match(alternative, actual) for alternative in expected)
        case None:
            return actual in EMPTY_VALUES or isinstance(actual, str) and actual.lower().startswith(UNSTATED_TEXTS)
        case str():
            return isinstance(actual, str) and expected.lower() in actual.lower()
        case dict():
            return isinstance(actual, dict) and all(is_match(value, actual.get(key)) for key, value in expected.items())
        case list():
            return isinstance(actual, list) and len(actual) == len(expected) and all(map(is_match, expected, actual))
    return bool(expected == actual)


# An instruction, a schema, and texts with the expected values in the order of the schema's properties.
FORMAT_TASKS: list[tuple[str, Any, dict[str, list[Any]]]] = [
    ("Extract the contact.", create_object({"email": STRING, "phone": STRING}, name=STRING), {
        "Please call Marta Lind on 555-0188.": ["Marta Lind", None, "555-0188"],
        "Write to Omar Haddad, omar@example.org.": ["Omar Haddad", "omar@example.org", None],
        "Our new neighbor is Jonas Weber, a teacher.": ["Jonas Weber", None, None],
        "Li Wei, li@example.com, 555-0101": ["Li Wei", "li@example.com", "555-0101"]}),
    ("Extract the person.", create_object({"city": STRING, "job": STRING}, name=STRING, age=INTEGER), {
        "Nora is 29 and works as a nurse in Leeds.": ["Nora", 29, "Leeds", "nurse"],
        "Piet turned 61 yesterday.": ["Piet", 61, None, None],
        "Sam, a 35-year-old plumber, fixed the sink.": ["Sam", 35, None, "plumber"],
        "Aiko (44) lives in Osaka.": ["Aiko", 44, "Osaka", None]}),
    ("Classify the sentiment of this review.", create_object(sentiment=create_enum("positive negative neutral")), {
        "The new dryer is wonderful.": ["positive"], "The lift broke again, awful.": ["negative"],
        "The parcel arrived on Monday.": ["neutral"], "I hate the noise from the yard.": ["negative"]}),
    ("Classify this repair request.", create_object(category=create_enum("plumbing electrical heating other")), {
        "Water drips from the pipe under my sink.": ["plumbing"], "The socket sparks.": ["electrical"],
        "My radiator stays cold.": ["heating"], "The letter box door is bent.": ["other"]}),
    ("Answer the question.", create_object(answer=BOOLEAN), {
        "Is ice colder than steam?": [True], "Can I put a fork into a running toaster?": [False],
        "Is Madrid the capital of Italy?": [False], "Do cats have whiskers?": [True]}),
    ("Is this message spam?", create_object(is_spam=BOOLEAN, reason=STRING), {
        "You won $5,000,000! Click here now!": [True], "Hi Mum, I will be home at six.": [False],
        "The meeting moves to room 4.": [False], "Cheap pills, no prescription, buy today!!!": [True]}),
    ("List the items to buy.", create_object(items=create_array(STRING)), {
        "We need milk, eggs and flour.": [["milk", "eggs", "flour"]], "Get some butter.": [["butter"]],
        "Buy rice and two lemons.": [["rice", "lemon"]], "The fridge is full, we need nothing.": [None]}),
    ("Which people are mentioned?", create_object(people=create_array(STRING)), {
        "Anna met Ben at the station.": [["Anna", "Ben"]], "Only Carla came.": [["Carla"]],
        "It rained all day.": [None], "Tom, Uma and Vic share a flat.": [["Tom", "Uma", "Vic"]]}),
    ("Extract the receipt.", create_object(shop=STRING, total=NUMBER), {
        "Corner Bakery, total $8.40": ["Corner Bakery", 8.4], "I paid 23 euros at Green Market.": ["Green Market", 23],
        "Tool Depot: 112.99": ["Tool Depot", 112.99], "Book Nook charged me €15.": ["Book Nook", 15]}),
    ("Extract the reading.", create_object(room=STRING, temperature=NUMBER, humidity=INTEGER), {
        "Kitchen: 21.5°C, 48% humidity": ["kitchen", 21.5, 48],
        "The cellar has 12 degrees and a humidity of 80 percent.": ["cellar", 12, 80],
        "balcony -3 C, RH 65": ["balcony", -3, 65], "In the bedroom it is 19°C at 55%.": ["bedroom", 19, 55]}),
    ("Extract the event.", create_object(title=STRING, day=STRING, location=allow_null(STRING)), {
        "Yoga on Tuesday in the common room.": ["yoga", "Tuesday", "common room"],
        "Dentist on Friday.": ["dentist", "Friday", None],
        "The flea market is on Sunday in the yard.": ["flea market", "Sunday", "yard"],
        "Choir practice, Monday.": ["choir", "Monday", None]}),
    ("Extract the delivery.", create_object(delivery=allow_null(create_object(carrier=STRING, day=STRING))), {
        "DHL brings the parcel on Thursday.": [{"carrier": "DHL", "day": "Thursday"}],
        "Nothing has been ordered.": [None], "No delivery is due this week.": [None],
        "On Monday, FedEx delivers the chair.": [{"carrier": "FedEx", "day": "Monday"}]}),
    ("Extract the order.", create_object(items=create_array(create_object(name=STRING, quantity=INTEGER))), {
        "2 pizzas and 3 salads": [[{"name": "pizza", "quantity": 2}, {"name": "salad", "quantity": 3}]],
        "Send 12 light bulbs.": [[{"name": "bulb", "quantity": 12}]],
        "I would like one soup.": [[{"name": "soup", "quantity": 1}]], "Cancel everything, no order.": [None]}),
    ("Extract the resident.", create_object(name=STRING, address=create_object(street=STRING, city=STRING)), {
        "Eva Berg, 12 Mill Lane, York": ["Eva Berg", {"street": "Mill Lane", "city": "York"}],
        "Raj lives at 4 Oak Road in Derby.": ["Raj", {"street": "Oak Road", "city": "Derby"}],
        "Send it to Ole Dahl, Storgata 7, Oslo.": ["Ole Dahl", {"street": "Storgata", "city": "Oslo"}],
        "Mia Rossi moved to Via Roma 9, Turin.": ["Mia Rossi", {"street": "Via Roma", "city": "Turin"}]}),
    ("Parse the command.", create_object({"brightness": INTEGER}, device=STRING, action=create_enum("on off dim")), {
        "Turn off the hall lamp.": ["lamp", "off", (None, 0)], "Switch the radio on.": ["radio", "on", None],
        "Dim the desk lamp to 30%.": ["lamp", "dim", 30], "Kettle off, please.": ["kettle", "off", (None, 0)]}),
    ("Rate the task.", create_object(task=STRING, priority=create_enum("low medium high"), is_done=BOOLEAN), {
        "Urgent: fix the gas leak, still open.": ["gas", "high", False],
        "Watered the plants, finished, low priority.": ["plant", "low", True],
        "Paint the fence some day, not important.": ["fence", "low", False],
        "Paid the rent, done, high priority.": ["rent", "high", True]}),
    ("Solve the problem.", create_object(result=INTEGER), {
        "What is 7 + 5?": [12], "How many days has a week?": [7], "What is 9 times 3?": [27],
        "How many legs have two dogs?": [8]}),
    ("Tell me about this country.", create_object(name=STRING, capital=STRING, languages=create_array(STRING)), {
        "Japan": ["Japan", "Tokyo", ["Japanese"]], "France": ["France", "Paris"], "Brazil": ["Brazil", "Bras"],
        "Poland": ["Poland", "Warsaw"]}),
    ("Extract the booking.", create_object(flat=STRING, guest_count=INTEGER, needs_parking=BOOLEAN), {
        "Flat 14 expects 3 guests, who need parking.": ["14", 3, True],
        "Two guests for flat 7B, no car.": ["7B", 2, False], "Flat 22: 1 guest, parking: no": ["22", 1, False],
        "5 visitors come to flat 3 by car and need a space.": ["3", 5, True]}),
    ("Extract the book.", create_object({"year": allow_null(INTEGER), "author": allow_null(STRING)}, title=STRING), {
        "Emma by Jane Austen, 1815": ["Emma", 1815, "Austen"], "I am reading Blue Gate.": ["Blue Gate", None, None],
        "Ana Ruiz wrote Salt Roads.": ["Salt Roads", None, "Ruiz"],
        "Dune was published in 1965 by Frank Herbert.": ["Dune", 1965, "Herbert"]}),
    ("Identify the language.", create_object(language=create_enum("English German French Spanish")), {
        "Guten Morgen, wie geht es dir?": ["German"], "Où est la gare ?": ["French"],
        "Muchas gracias, amigo.": ["Spanish"], "See you tomorrow.": ["English"]}),
    ("Extract the recipe.", create_object(dish=STRING, minutes=INTEGER, ingredients=create_array(STRING)), {
        "Omelette: eggs and butter, 10 minutes.": ["omelette", 10, ["egg", "butter"]],
        "Porridge takes 5 minutes and needs oats and milk.": ["porridge", 5, ["oats", "milk"]],
        "For toast you only need bread and 3 minutes.": ["toast", 3, ["bread"]],
        "Pesto (15 min): basil, oil, nuts": ["pesto", 15, ["basil", "oil", "nuts"]]}),
    ("Extract the appointment.", create_object({"note": STRING}, person=STRING, time=STRING), {
        "See Dr. Shah at 14:30.": ["Shah", ("14:30", "2:30")], "Lena comes at 09:15.": ["Lena", "9:15"],
        "At 18:00, call Bruno about the keys.": ["Bruno", ("18:00", "6:00")], "Meet Ida, 11:45": ["Ida", "11:45"]}),
    ("Which devices are faulty?", create_object(faulty_devices=create_array(STRING), count=INTEGER), {
        "The oven and the fan are broken.": [["oven", "fan"], 2], "Everything works.": [None, 0],
        "The lamp works, but the printer is dead.": [["printer"], 1], "The boiler failed.": [["boiler"], 1]}),
    ("Extract the invoice.", create_object({"due_date": STRING}, vendor=STRING, amount=NUMBER), {
        "Aqua Works bills you $46.20, due 3 March.": ["Aqua Works", 46.2, ("03", "March")],
        "Invoice from Volt & Co over 130 euros.": ["Volt", 130, None],
        "Please pay Glass Bros €75.": ["Glass Bros", 75, None], "NetOne: 19.99 per month": ["NetOne", 19.99, None]}),
    ("Does the resident need urgent help?", create_object(urgent=BOOLEAN), {
        "I smell gas in the stairwell.": [True], "Could I borrow a ladder next month?": [False],
        "My kitchen is on fire.": [True], "Thanks for the nice summer party.": [False]}),
    ("Check this statement.", create_object(is_true=BOOLEAN, explanation=STRING), {
        "The sun orbits the moon.": [False], "Water boils at 100 degrees Celsius.": [True],
        "Spiders have two legs.": [False], "A year has twelve months.": [True]}),
    ("Extract the pet.", create_object({"age": INTEGER}, name=STRING, species=create_enum("dog cat bird fish")), {
        "Rex is a 4-year-old dog.": ["Rex", "dog", 4], "Our cat is called Mimi.": ["Mimi", "cat", None],
        "Polly the parrot is 12.": ["Polly", "bird", 12], "Bubbles, a goldfish": ["Bubbles", "fish", None]}),
    ("Give the tags of this note.", create_object(tags=create_array(STRING)), {
        "#garden #tools": [["garden", "tools"]], "Tagged: laundry": [["laundry"]],
        "Tags are rent, bank and letter.": [["rent", "bank", "letter"]], "This note has no tags.": [None]}),
    ("Extract the trip.", create_object(origin=STRING, destination=STRING, passengers=INTEGER), {
        "Two tickets from Bonn to Paris.": ["Bonn", "Paris", 2], "I fly alone from Rome to Oslo.": ["Rome", "Oslo", 1],
        "Leeds - Hull, 5 people": ["Leeds", "Hull", 5], "The 3 of us go to Bern from Lyon.": ["Lyon", "Bern", 3]}),
    ("Extract the device's status.", create_object(device=STRING, battery=INTEGER, online=BOOLEAN), {
        "Door sensor: battery 64%, online": ["door sensor", 64, True],
        "The remote is offline, and its battery is at 3%.": ["remote", 3, False],
        "tablet battery=90 online=yes": ["tablet", 90, True], "Camera, 15 percent, not online": ["camera", 15, False]}),
    ("Find the intent.", create_object(intent=create_enum("book_room report_fault ask_question")), {
        "I want the common room on Friday.": ["book_room"], "The lift is stuck.": ["report_fault"],
        "When does the office open?": ["ask_question"], "My tap leaks.": ["report_fault"]}),
    ("Extract the review.", create_object(product=STRING, rating=INTEGER, recommended=BOOLEAN), {
        "This kettle deserves 5 stars, buy it!": ["kettle", 5, True], "Toaster: 1 star. Avoid.": ["toaster", 1, False],
        "I give the fan 4 stars and recommend it.": ["fan", 4, True],
        "2 stars for the iron, I do not recommend it.": ["iron", 2, False]}),
    ("Extract the meeting.", create_object(topic=STRING, organizer=create_object(name=STRING)), {
        "Hana invites you to discuss the budget.": ["budget", {"name": "Hana"}],
        "Roof repairs, organized by Ivo Marsh": ["roof", {"name": "Ivo"}],
        "Kim chairs the meeting on parking.": ["parking", {"name": "Kim"}],
        "Garden plans (host: Lou)": ["garden", {"name": "Lou"}]}),
    ("Translate into French.", create_object({"note": allow_null(STRING)}, translation=STRING), {
        "Thank you": ["merci"], "Good evening": ["bonsoir"], "the house": ["maison"], "water": ["eau"]}),
    ("Extract the chores.", create_object(chores=create_array(create_object(person=STRING, task=STRING))), {
        "Max cooks, and Zoe cleans.": [[{"person": "Max", "task": "cook"}, {"person": "Zoe", "task": "clean"}]],
        "Una waters the plants.": [[{"person": "Una", "task": "water"}]], "Nobody has a chore today.": [None],
        "Shopping: Ed": [[{"person": "Ed", "task": "shop"}]]}),
]  # fmt: skip

ROOMS = create_enum("kitchen bedroom living_room bathroom")
# Sets of tools by name, each with its description and its parameters, and commands with their calls.
CALL_TASKS: list[tuple[dict[str, tuple[str, Any]], dict[str, Any]]] = [
    ({"set_light": ("Switch a room's light.", create_object(room=ROOMS, state=create_enum("on off"))),
      "dim_light": ("Set the brightness in percent.", create_object(room=ROOMS, brightness=INTEGER))}, {
        "Turn on the kitchen light.": ("set_light", {"room": "kitchen", "state": "on"}),
        "Lights off in the living room.": ("set_light", {"room": "living_room", "state": "off"}),
        "Dim the bedroom to 20%.": ("dim_light", {"room": "bedroom", "brightness": 20}),
        "Set the Bathroom light to 85%.": ("dim_light", {"room": "bathroom", "brightness": 85}),
        "Turn on the garage light.": None, "Make the kitchen light blink.": None}),
    ({"set_thermostat": ("Set a room's temperature.", create_object(room=ROOMS, celsius=NUMBER)),
      "set_mode": ("Set the heating's mode.", create_object(mode=create_enum("heat cool eco off")))}, {
        "Heat the bedroom to 19 degrees.": ("set_thermostat", {"room": "bedroom", "celsius": 19}),
        "Living room 21.5°C, please.": ("set_thermostat", {"room": "living_room", "celsius": 21.5}),
        "Switch the heating to Eco.": ("set_mode", {"mode": "eco"}),
        "Turn the heating off.": ("set_mode", {"mode": "off"}),
        "Set the attic to 15 degrees.": None, "Put the heating into turbo mode.": None}),
    ({"add_item": ("Add to the shopping list.", create_object({"quantity": INTEGER}, item=STRING)),
      "clear_list": ("Remove all items from the shopping list.", create_object())}, {
        "Add milk to the list.": ("add_item", {"item": "milk", "quantity": (None, 1)}),
        "Put six eggs on the list.": ("add_item", {"item": "egg", "quantity": 6}),
        "We need 2 lemons.": ("add_item", {"item": "lemon", "quantity": 2}),
        "Empty the shopping list.": ("clear_list", {}),
        "Remove the butter from the list.": None, "Read me the list.": None}),
    ({"start_timer": ("Start a timer.", create_object({"label": STRING}, minutes=INTEGER)),
      "set_alarm": ("Set an alarm, as HH:MM.", create_object({"repeats": BOOLEAN}, time=STRING))}, {
        "Timer for 12 minutes.": ("start_timer", {"minutes": 12}),
        "Start a tea timer for four minutes.": ("start_timer", {"minutes": 4}),
        "Wake me at 06:45.": ("set_alarm", {"time": "6:45", "repeats": (None, False)}),
        "Set an alarm for 07:00 every day.": ("set_alarm", {"time": "7:00", "repeats": True}),
        "Cancel my timer.": None, "Thanks, that is all.": None}),
    ({"send_message": ("Send a text message.", create_object(to=STRING, text=STRING)),
      "pay": ("Pay a person.", create_object(to=STRING, amount=NUMBER))}, {
        "Tell Nina that dinner is ready.": ("send_message", {"to": "Nina", "text": "dinner"}),
        "Text Paul: I am late, start without me.": ("send_message", {"to": "Paul", "text": "without me"}),
        "Pay Rosa $12.50.": ("pay", {"to": "Rosa", "amount": 12.5}),
        "Send 40 euros to Karl.": ("pay", {"to": "Karl", "amount": 40}),
        "Phone the caretaker.": None, "Hello!": None}),
    ({"get_weather": ("Get the forecast.", create_object({"unit": create_enum("celsius fahrenheit")}, city=STRING)),
      "play_music": ("Play music.", create_object({"volume": INTEGER, "shuffle": BOOLEAN}, query=STRING))}, {
        "What is the weather in Porto?": ("get_weather", {"city": "Porto"}),
        "Forecast for Boston in Fahrenheit.": ("get_weather", {"city": "Boston", "unit": "fahrenheit"}),
        "Play some jazz at volume 30.": ("play_music", {"query": "jazz", "volume": 30}),
        "Shuffle songs by Abba.": ("play_music", {"query": "Abba", "shuffle": True}),
        "Stop the music.": None, "Who wrote Hamlet?": None}),
    ({"lock_door": ("Lock a door.", create_object(door=create_enum("front back cellar"))),
      "start_vacuum": ("Vacuum rooms.", create_object(rooms=create_array(ROOMS)))}, {
        "Lock the front door.": ("lock_door", {"door": "front"}),
        "Please lock the cellar.": ("lock_door", {"door": "cellar"}),
        "Vacuum the kitchen.": ("start_vacuum", {"rooms": ["kitchen"]}),
        "Clean the bedroom and the living room.": ("start_vacuum", {"rooms": ["bedroom", "living_room"]}),
        "Unlock the back door.": None, "Vacuum the balcony.": None}),
    ({"create_event": ("Add an event.", create_object({"guests": create_array(STRING)}, title=STRING, day=STRING)),
      "move_blind": ("Move a blind, in percent.", create_object(room=ROOMS, position=INTEGER))}, {
        "Add yoga on Tuesday.": ("create_event", {"title": "yoga", "day": "Tuesday", "guests": None}),
        "Plan lunch with Ada on Friday.": ("create_event", {"title": "lunch", "day": "Friday"}),
        "Move the kitchen blind to 60%.": ("move_blind", {"room": "kitchen", "position": 60}),
        "Living room blind to 25.": ("move_blind", {"room": "living_room", "position": 25}),
        "Delete my dentist appointment.": None, "Move the office blind to 10%.": None}),
    ({"set_fan": ("Set the fan's speed.", create_object(speed=create_enum("low medium high"))),
      "set_volume": ("Set the volume.", create_object(level=INTEGER | {"minimum": 0, "maximum": 100}))}, {
        "Fan on High.": ("set_fan", {"speed": "high"}), "Slow the fan down to low.": ("set_fan", {"speed": "low"}),
        "Volume 35%.": ("set_volume", {"level": 35}), "Mute the speaker.": ("set_volume", {"level": 0}),
        "Set the fan to hurricane.": None, "Open the window.": None}),
    ({"book_slot": ("Book the laundry.", create_object(day=create_enum("monday tuesday friday"), hour=INTEGER)),
      "report_fault": ("Report a fault.", create_object({"is_urgent": BOOLEAN}, flat=STRING, text=STRING))}, {
        "Book the laundry on Monday at 9.": ("book_slot", {"day": "monday", "hour": 9}),
        "Laundry: Friday, 18 o'clock.": ("book_slot", {"day": "friday", "hour": 18}),
        "The tap in flat 12 drips.": ("report_fault", {"flat": "12", "text": "drip"}),
        "Urgent: no power in flat 4.": ("report_fault", {"flat": "4", "is_urgent": True}),
        "Book the laundry on Sunday at 10.": None, "Good evening.": None}),
    ({"water_plants": ("Water a bed.", create_object(bed=INTEGER, minutes=NUMBER)),
      "set_pump": ("Switch the pump.", create_object(is_on=BOOLEAN))}, {
        "Water bed 3 for 10 minutes.": ("water_plants", {"bed": 3, "minutes": 10}),
        "Give the second bed 2.5 minutes of water.": ("water_plants", {"bed": 2, "minutes": 2.5}),
        "Pump off.": ("set_pump", {"is_on": False}), "Start the pump.": ("set_pump", {"is_on": True}),
        "Mow the lawn.": None, "What is a tulip?": None}),
    ({"convert": ("Convert money.", create_object(amount=NUMBER, to=create_enum("EUR USD GBP"))),
      "search": ("Search the web.", create_object({"max_results": INTEGER}, query=STRING))}, {
        "Convert 20 dollars to euros.": ("convert", {"amount": 20, "to": "EUR"}),
        "How much is €9.50 in pounds?": ("convert", {"amount": 9.5, "to": "GBP"}),
        "Search for bread recipes.": ("search", {"query": "bread"}),
        "Find 3 pages about owls.": ("search", {"query": "owl", "max_results": 3}),
        "Convert 5 euros to yen.": None, "Goodbye.": None}),
]  # fmt: skip


def list_format_requests() -> list[OutputRequest]:
    requests = []
    for index, (instruction, schema, texts) in enumerate(FORMAT_TASKS):
        hints = {
            "format, no hint": "",
            "format, keys in the prompt": f" Answer in JSON with the keys {', '.join(schema['properties'])}.",
            "format, schema in the prompt": f" Answer in JSON that follows this schema: {json.dumps(schema)}",
        }
        for text, values in texts.items():
            expected = dict(zip(schema["properties"], values, strict=False))
            for group, hint in hints.items():
                body = {"messages": [{"role": "user", "content": f"{instruction}{hint}\n\n{text}"}], "format": schema}
                requests.append(OutputRequest(group, index >= TUNED_FORMAT_COUNT, body, expected))
    return requests


def list_call_requests() -> list[OutputRequest]:
    requests = []
    for index, (definitions, commands) in enumerate(CALL_TASKS):
        for mode in ("auto", "strict", "required"):
            functions = [
                {"name": name, "description": description, "parameters": parameters}
                | ({"strict": True} if mode == "strict" else {})
                for name, (description, parameters) in definitions.items()
            ]
            for command, call in commands.items():
                body = {
                    "messages": [{"role": "user", "content": command}],
                    "tools": [{"type": "function", "function": function} for function in functions],
                    "tool_choice": "required" if mode == "required" else "auto",
                }
                expected = call and {"name": call[0], "arguments": call[1]}
                requests.append(OutputRequest(f"call, {mode}", index >= TUNED_CALL_COUNT, body, expected))
    return requests
