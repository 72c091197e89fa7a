"""Synthetic homes for Home Assistant, and the client profiles that an operator records from two of them."""

import json
import random
import signal
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from bench.harness.applications import Device, HomeAssistant
from bench.harness.chat_proxy import ChatProxy
from bench.harness.lab_mesh import Node, run_process

AREAS = ["Kitchen", "Living Room", "Bedroom", "Hall", "Study", "Bathroom", "Balcony", "Dining Room"]
# By domain: the assumed share of homes that have it, and names. "{}" stands for the device's area.
DEVICE_KINDS = {
    "light": (1.0, ["{} Light", "{} Lamp", "Ceiling Light", "Desk Lamp", "Reading Lamp", "Floor Lamp", "Night Light"]),
    "switch": (0.7, ["Coffee Machine", "Kettle", "Printer", "Water Pump", "{} Socket"]),
    "sensor": (0.7, ["{} Temperature", "{} Thermometer"]),
    "media_player": (0.6, ["{} Speaker", "Radio", "Television", "Stereo"]),
    "todo": (0.6, ["Shopping list", "Grocery list", "Market list"]),
    "climate": (0.5, ["Thermostat", "{} Heating", "Radiator"]),
    "cover": (0.3, ["{} Blind", "{} Shutter", "Curtain"]),
    "lock": (0.3, ["Front Door", "Back Door", "Cellar Door"]),
    "calendar": (0.25, ["Family calendar", "Work calendar", "Birthdays"]),
    "fan": (0.2, ["{} Fan", "Ceiling Fan"]),
    "vacuum": (0.2, ["Robot Vacuum", "Vacuum Cleaner"]),
    "humidifier": (0.05, ["Humidifier", "{} Humidifier"]),
}
DOMAINS_WITHOUT_AREA = {"todo", "calendar", "lock"}
SATELLITE_SHARE = 0.8


@dataclass
class Home:
    devices: list[Device]
    # None in a home whose residents use only the app, which has no timers.
    satellite_area: str | None


def create_device(rng: random.Random, domain: str, devices: list[Device]) -> Device:
    """Return a device whose name none of devices has."""
    while True:
        area = "" if domain in DOMAINS_WITHOUT_AREA else rng.choice(AREAS)
        device = Device(rng.choice(DEVICE_KINDS[domain][1]).format(area), domain, area)
        if all(other.name != device.name for other in devices):
            return device


def create_home(seed: str, is_fully_equipped: bool = False) -> Home:
    """Return a home with 8 to 16 devices. A fully equipped one has 13, of all kinds, and a satellite."""
    rng, devices = random.Random(seed), list[Device]()
    domains = [domain for domain, (share, _) in DEVICE_KINDS.items() if is_fully_equipped or rng.random() < share]
    device_count = 13 if is_fully_equipped else rng.randint(8, 16)
    repeated_domains = [domain for domain in ("light", "light", "switch", "sensor") if domain in domains]
    for domain in domains + rng.choices(repeated_domains, k=max(0, device_count - len(domains))):
        devices.append(create_device(rng, domain, devices))
    return Home(devices, devices[0].area if is_fully_equipped or rng.random() < SATELLITE_SHARE else None)


@contextmanager
def record_requests(office: Node, proxy: ChatProxy, directory: Path) -> Iterator[None]:
    """Run `kvmesh client record`. The operator need not wait for the answers."""
    command = [office.executable, "client", "record", "--output-directory", str(directory)]
    command += ["--data-directory", str(office.data_directory)]
    with run_process(command, stderr=subprocess.PIPE, stdout=subprocess.DEVNULL) as process:
        assert process.stderr and process.stderr.readline().startswith(b"Recording")
        proxy.box_url, proxy.cancels_chats = office.url, True
        yield
        proxy.cancels_chats = False
        process.send_signal(signal.SIGINT)
        process.wait()


def send_demonstration_commands(home_assistant: HomeAssistant, agent_id: str) -> None:
    """Follow the operator's guide: two homes with every kind of device, and then a single lamp."""
    first, second = (create_home(f"demonstration {index}", is_fully_equipped=True) for index in range(2))
    for home in (first, second, Home(first.devices[:1], first.satellite_area)):
        home_assistant.set_devices(home.devices)
        for area in (None, home.satellite_area):
            home_assistant.send_command(agent_id, "Hello.", area)


def fetch_profile(node: Node, name: str) -> Any:
    command = [node.executable, "client", "show", name, "--json", "--data-directory", str(node.data_directory)]
    return json.loads(subprocess.check_output(command))["profile"]
