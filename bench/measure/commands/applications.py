"""Run Home Assistant and Open WebUI against a mesh with client profiles, and print the waits.

The executables are `hass` and `open-webui` from PyPI. Both can contact other hosts, so run this in a network
namespace: unshare --net sh -c 'ip link set lo up && python3 -m bench measure applications ...'

A wait lasts from the user's input until the box's first text or complete call. Each box is one run.
Each answer is then compared with that of a box without a cache.
"""

import argparse
import json
import random
import shutil
import statistics
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import Any

from bench.harness.applications import ANSWER_TIMEOUT_S, INTEGRATIONS, HomeAssistant, run_home_assistant, run_open_webui
from bench.harness.chat_proxy import ChatProxy, Exchange, request_answer, run_proxy
from bench.harness.lab_mesh import (
    BINARY_DIRECTORY,
    DEFAULT_MODEL_PATH,
    Node,
    read_peak_rss_mb,
    read_url,
    run_mesh,
    wait_until,
)
from bench.harness.memory import create_memory_size_wrapper
from bench.measure.homes import (
    AREAS,
    DEVICE_KINDS,
    Home,
    create_device,
    create_home,
    record_requests,
    send_demonstration_commands,
)

PREPARATION_TIMEOUT_S = 7200
IDLE_TIME_S = 15
CHAT_TOPICS = ["noise", "bicycles", "pets", "the laundry", "guests", "parcels", "barbecues", "rubbish", "fire", "keys"]
TEXT_CASE = "until the text after any calls"
# By case: the wait and the request of each run.
Results = dict[str, list[tuple[float, Exchange]]]


@dataclass
class Measurement:
    args: argparse.Namespace
    directory: Path
    office: Node
    flats: list[Node]
    proxy: ChatProxy
    # The arguments of the commands that published the template and the profiles.
    publications: list[list[str]] = field(default_factory=list)
    results: Results = field(default_factory=lambda: defaultdict(list))

    def publish(self, *arguments: str) -> None:
        self.publications.append(list(arguments))
        self.office.run_operator_command(self.directory, *arguments)

    def publish_profiles(self) -> None:
        with run_home_assistant(self.args.home_assistant, self.directory / "hass-office") as home_assistant:
            for integration in self.args.integrations:
                agent_id = home_assistant.add_agent(self.proxy.url, integration)
                with record_requests(self.office, self.proxy, self.directory / integration):
                    send_demonstration_commands(home_assistant, agent_id)
                self.publish("client", "publish", integration, str(self.directory / integration))
        if self.args.open_webui:
            with record_requests(self.office, self.proxy, self.directory / "open-webui"):
                for name in ("open-webui-office-1", "open-webui-office-2"):
                    with run_open_webui(self.args.open_webui, self.directory / name, self.proxy.url) as chat:
                        self.wait_for_exchange(partial(chat.send_message, "Hello."))
                        time.sleep(2)
            self.publish("client", "publish", "open-webui", str(self.directory / "open-webui"))

    def wait_until_prepared(self) -> None:
        start_time = time.monotonic()
        while time.monotonic() < start_time + PREPARATION_TIMEOUT_S:
            time.sleep(IDLE_TIME_S)
            profiles = [profile for flat in self.flats for profile in fetch_node_status(flat)["client_profiles"]]
            if all(0 < profile["token_count"] == profile["saved_token_count"] for profile in profiles):
                token_count = sum(profile["token_count"] for profile in profiles) // len(self.flats)
                print(f"Prepared {token_count} tokens in {time.monotonic() - start_time:.0f} s", flush=True)
                return
        raise TimeoutError(f"the profiles were not prepared within {PREPARATION_TIMEOUT_S} s")

    def wait_for_exchange(self, send_input: Callable[[], None]) -> Exchange:
        index = len(self.proxy.exchanges)
        send_input()
        wait_until(lambda: len(self.proxy.exchanges) > index, "the application has sent a request")
        return self.proxy.exchanges[index]

    def measure_case(self, case: str, send_input: Callable[[], None]) -> float:
        """Return the time of the input."""
        start_time = time.monotonic()
        exchange = self.wait_for_exchange(send_input)
        wait_until(lambda: exchange.answer.is_finished, "the answer has ended", ANSWER_TIMEOUT_S)
        self.add_result(case, exchange, start_time)
        return start_time

    def add_result(self, case: str, exchange: Exchange, start_time: float) -> None:
        wait_s = (exchange.answer.output_time or time.monotonic()) - start_time
        self.results[case].append((wait_s, exchange))
        with (self.directory / "exchanges.jsonl").open("a") as log:
            print(json.dumps([case, wait_s, vars(exchange.answer), exchange.body]), file=log)

    def measure_command(
        self, case: str, home_assistant: HomeAssistant, agent_id: str, flat: Node, home: Home, state: str = "on"
    ) -> None:
        self.proxy.box_url = flat.url
        home_assistant.set_devices(home.devices)
        time.sleep(IDLE_TIME_S / len(self.flats))
        text = f"Turn {state} the {home.devices[0].name.lower()}."
        self.measure_case(case, partial(home_assistant.send_command, agent_id, text, home.satellite_area))

    def measure_households(self, home_assistant: HomeAssistant, agent_ids: dict[str, str]) -> None:
        homes = [create_home(f"{self.args.seed} {index}", is_fully_equipped=True) for index in range(len(self.flats))]

        def measure_round(case: str, state: str = "on") -> None:
            for integration, agent_id in agent_ids.items():
                for flat, home in zip(self.flats, homes, strict=True):
                    self.measure_command(f"`{integration}`: {case}", home_assistant, agent_id, flat, home, state)

        measure_round("the first command")
        rng = random.Random(self.args.seed)
        for home in homes:
            home.satellite_area = rng.choice([area for area in AREAS if area != home.satellite_area])
        measure_round("another room")
        for home in homes:
            home.devices.append(create_device(rng, "light", home.devices))
        measure_round("one more device")
        measure_round("the next command", "off")
        integration, agent_id = next(iter(agent_ids.items()))
        for index, flat in enumerate(self.flats if self.args.open_webui else []):
            case = f"`{integration}`: before the chat"
            self.measure_chat(index, partial(self.measure_command, case, home_assistant, agent_id, flat, homes[index]))

        edit_path, start_time = self.directory / "edit.txt", time.monotonic()
        edit_path.write_text(f"The lift is out of order on Friday.\n{self.args.house_text.read_text()}")
        with ThreadPoolExecutor() as executor:
            comparison = executor.submit(self.compare_answers, list(self.publications), self.results)
            self.results = defaultdict(list)
            self.publish("template", "publish", str(edit_path), "--name", "house", "--when-ready")
            print(f"The edit was activated after {time.monotonic() - start_time:.0f} s", flush=True)
            measure_round("after a staged edit")
            comparison.result()

    def measure_chat(self, index: int, send_voice_command: Callable[[], None]) -> None:
        self.proxy.box_url = self.flats[index].url
        with run_open_webui(self.args.open_webui, self.directory / f"open-webui-{index}", self.proxy.url) as chat:

            def has_final_answer() -> bool:
                answer = self.proxy.exchanges[-1].answer
                return answer.is_finished and not answer.calls

            send_voice_command()
            for number, topic in enumerate(CHAT_TOPICS if index == 0 else CHAT_TOPICS[:1]):
                case = "Open WebUI: nine more messages" if number else "Open WebUI: the first message"
                question = f"What do the house rules say about {topic}?"
                start_time = self.measure_case(case, partial(chat.send_message, question))
                wait_until(has_final_answer, "the chat has an answer", ANSWER_TIMEOUT_S)
                self.add_result(f"{case}, {TEXT_CASE}", self.proxy.exchanges[-1], start_time)
                if self.proxy.exchanges[-1].answer.error:
                    break
                time.sleep(IDLE_TIME_S)

    def measure_other_homes(self, home_assistant: HomeAssistant, agent_ids: dict[str, str]) -> None:
        """Each home gets a box that has answered nothing since the publication."""
        for flat in self.flats:
            flat.stop()
            shutil.copytree(flat.data_directory, flat.data_directory.with_suffix(".copy"))
            flat.start()
        for index in range(self.args.other_home_count):
            flat, home = self.flats[index % len(self.flats)], create_home(f"{self.args.seed} {index}")
            for integration, agent_id in agent_ids.items():
                self.measure_command(f"`{integration}`: other homes", home_assistant, agent_id, flat, home)
            flat.stop()
            shutil.rmtree(flat.data_directory)
            shutil.copytree(flat.data_directory.with_suffix(".copy"), flat.data_directory)
            flat.start()

    def compare_answers(self, publications: list[list[str]], results_by_case: Results) -> None:
        """Repeat the requests on a new box that stores no block, and print the results."""
        directory = self.directory / f"reference-{len(publications)}"
        context_tokens = json.loads(read_url(f"{self.office.url}/api/ps") or "")["models"][0]["context_length"]
        options = ["--nodes=1", "--flash-mb=0.01", f"--context-tokens={context_tokens}"]
        mesh = run_mesh(
            self.args.binary_directory, directory, *options, policy="local-only", model_path=self.args.model
        )
        with mesh as (box,):
            box.command[:0] = ["nice", "--adjustment=10"]
            box.restart()
            for arguments in publications:
                box.run_operator_command(directory, *(word for word in arguments if word != "--when-ready"))
            for case, results in results_by_case.items():
                answers = [exchange.answer for _, exchange in results]
                compared = [] if self.args.no_comparison or TEXT_CASE in case else [item for _, item in results]
                equal_count = sum(
                    request_answer(box.url + item.path, item.body | {"cache_prompt": False}) == item.answer
                    for item in compared
                )
                cells = [
                    case,
                    format_values([wait_s for wait_s, _ in results], ".1f"),
                    format_values([answer.sources["computed_tokens"] for answer in answers if answer.sources], ".0f"),
                    str(sum(answer.error is not None for answer in answers)),
                    f"{equal_count} of {len(compared)}",
                ]
                print(f"| {' | '.join(cells)} |", flush=True)


def fetch_node_status(node: Node) -> Any:
    return json.loads(read_url(f"{node.url}/status") or "")["node"]


def format_values(values: list[float], specification: str) -> str:
    if len(values) > 5:
        values = sorted(values)
        percentiles = {"p50": statistics.median(values), "p90": values[-1 - len(values) // 10], "max": values[-1]}
        return ", ".join(f"{name} {value:{specification}}" for name, value in percentiles.items())
    return ", ".join(format(value, specification) for value in values)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--home-assistant", required=True, metavar="EXECUTABLE")
    parser.add_argument("--household-release", metavar="EXECUTABLE", help="the flats' Home Assistant, if another")
    parser.add_argument("--open-webui", metavar="EXECUTABLE")
    parser.add_argument("--integrations", nargs="+", choices=INTEGRATIONS, default=INTEGRATIONS)
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--binary-directory", type=Path, default=BINARY_DIRECTORY)
    parser.add_argument("--model", type=Path, default=DEFAULT_MODEL_PATH)
    parser.add_argument("--house-text", type=Path, required=True)
    parser.add_argument("--memory-mb", type=int, help="the RAM that the boxes assume")
    parser.add_argument("--no-comparison", action="store_true", help="saves a whole prefill per request")
    parser.add_argument("--seed", default="1")
    parser.add_argument("--without", nargs="+", choices=DEVICE_KINDS, default=[], help="kinds that no home has")
    parser.add_argument("--other-home-count", type=int, help="measure only first commands, of homes with random tools")
    parser.add_argument("lab_options", nargs="*", default=["--nodes=3", "--prefill-tokens-per-s=43"], help="after --")
    args = parser.parse_args()
    directory = args.output_directory.resolve()
    for domain in args.without:
        del DEVICE_KINDS[domain]
    with ExitStack() as stack:
        mesh = run_mesh(args.binary_directory, directory, *args.lab_options, policy="default", model_path=args.model)
        flats = stack.enter_context(mesh)
        for node in flats if args.memory_mb else []:
            node.command = [*create_memory_size_wrapper(args.memory_mb), *node.command]
            node.restart()
        measurement = Measurement(args, directory, flats[0], flats, stack.enter_context(run_proxy(flats[0].url)))
        measurement.publish("template", "publish", str(args.house_text.resolve()), "--name", "house")
        measurement.publish_profiles()
        home_assistant = stack.enter_context(
            run_home_assistant(args.household_release or args.home_assistant, directory / "hass-flat", hash_seed=2)
        )
        agent_ids = {name: home_assistant.add_agent(measurement.proxy.url, name) for name in args.integrations}
        measurement.wait_until_prepared()
        print("| Case | Waits (s) | Computed tokens | Errors | Equal without a cache |\n" + "| --- " * 5 + "|")
        if args.other_home_count:
            measurement.measure_other_homes(home_assistant, agent_ids)
        else:
            measurement.measure_households(home_assistant, agent_ids)
        measurement.compare_answers(measurement.publications, measurement.results)
        print(f"Peak RSS of a box: {max(read_peak_rss_mb(flat.pid) for flat in flats):.0f} MB")
