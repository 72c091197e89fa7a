"""The steps that the scenarios of `bench audit features` share."""

import json
import random
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

from bench.audit.client import send_request
from bench.audit.faults import FaultInjector
from bench.audit.findings import Findings
from bench.audit.mesh import Mesh
from bench.audit.operator import SPREAD_LIMIT_S, Operator
from bench.audit.record import Exchange, Messages
from bench.audit.relay import BASE_LOSS
from bench.audit.stand_in import run_stand_in

# With these, only a verifier computes a copy, so the other nodes must fetch.
POLICY_WITHOUT_COPIES: dict[str, object] = {
    "fetch_mode": "Overlapped",
    # Only 0.4.0 has this key.
    "audits": True,
    **dict.fromkeys(["uses_peers", "uses_partial_blocks", "uses_rendezvous", "evicts_by_value", "attests"], True),
    **dict.fromkeys(["precomputes_published", "replicates", "preempts", "rebuilds_prefixes"], False),
    **dict.fromkeys(["prepares_next_turn", "preloads_prefix", "keeps_decoded_blocks"], False),
}


def create_messages(system_text: str, question: str = "Which rule applies?") -> Messages:
    return [{"role": "system", "content": system_text}, {"role": "user", "content": question}]


class Scenario:
    def __init__(self, mesh: Mesh, seed: int) -> None:
        self.mesh, self.nodes, self.record, self.rng = mesh, mesh.nodes, mesh.record, random.Random(seed)
        self.indices = list(range(len(self.nodes)))
        self.old_binaries: list[Path] = []
        self.injector = FaultInjector(mesh)
        self.operator = Operator(mesh, self.injector, self.rng)
        # injected_findings has the trials in which the scenario itself breaks the promise.
        self.findings, self.injected_findings = Findings(), Findings()

    def add_trial(self, promise: str, is_injected: bool, is_kept: bool, description: str, delay_s: float = 0) -> None:
        (self.injected_findings if is_injected else self.findings).add_trial(promise, is_kept, description, delay_s)

    def wait_for_value(
        self,
        promise: str,
        is_injected: bool,
        get_actual: Callable[[], object],
        expected: object,
        timeout_s: float = SPREAD_LIMIT_S,
    ) -> None:
        started_at = time.time()
        while (actual := get_actual()) != expected and time.time() < started_at + timeout_s:
            time.sleep(0.5)
        description = f"from {started_at}: expected {expected}, actual {actual}"
        self.add_trial(promise, is_injected, actual == expected, description, time.time() - started_at)

    def send_prompt(
        self,
        index: int,
        messages: Messages,
        is_marked: bool = False,
        template: tuple[str, str] | None = None,
        max_tokens: int = 4,
    ) -> Exchange:
        """template has the model's name, and the text that the node must insert."""
        model, prefix = (template[0], f"{template[1]}\n") if template else ("", "")
        system_text = prefix + messages[0]["content"]
        marked_bytes = len(system_text.encode()) if is_marked else 0
        variant = [{"role": "system", "content": system_text}, *messages[1:]]
        api = self.rng.choice(["openai", "ollama"])
        shared_bytes = marked_bytes or len(prefix.encode())
        exchange = Exchange(index, "scenario", "", api, True, [variant], [shared_bytes], max_tokens)
        self.record.exchanges.append(exchange)
        send_request(self.nodes[index].url, model, messages, marked_bytes, None, exchange)
        return exchange

    def send_unrecorded_prompt(
        self, index: int, messages: Messages, is_marked: bool = False
    ) -> tuple[bool, dict[str, int]]:
        """Return whether the answer is correct, and its usage."""
        exchange = self.send_prompt(index, messages, is_marked)
        self.record.exchanges.remove(exchange)
        return exchange.text == run_stand_in(messages, exchange.max_tokens)[0], exchange.usage

    def write_policy(self, indices: list[int], policy: dict[str, object]) -> None:
        """Takes effect at each node's next start. An empty policy is the default one."""
        for path in (self.nodes[index].config_path for index in indices):
            lines = [line for line in path.read_text().splitlines() if not line.startswith("lab.policy.")]
            lines += [f"lab.policy.{key} = {json.dumps(value)}" for key, value in policy.items()]
            path.write_text("\n".join(lines))

    def restart_node(self, index: int, action: str) -> None:
        self.injector.start_node(self.injector.stop_node(index, action))

    @contextmanager
    def stop_nodes(self, indices: list[int], action: str = "kill") -> Iterator[None]:
        faults = [self.injector.stop_node(index, action) for index in indices]
        yield
        for fault in faults:
            self.injector.start_node(fault)

    @contextmanager
    def partition_nodes(self, indices: list[int]) -> Iterator[None]:
        others = self.list_other_nodes(indices)
        self.mesh.relay.set_loss(indices, others, 1)
        self.mesh.relay.set_loss(others, indices, 1)
        yield
        self.mesh.relay.set_loss(self.indices, self.indices, BASE_LOSS)

    def list_other_nodes(self, indices: list[int]) -> list[int]:
        return [index for index in self.indices if index not in indices]
