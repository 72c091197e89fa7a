"""The operator, residents and clients of a site with zones. Every text is unique, so an answer identifies it."""

import json
import random
import subprocess
import time
from collections import Counter
from contextlib import ExitStack
from dataclasses import dataclass, field
from typing import Any

from bench.audit.client import send_request
from bench.audit.faults import MAX_LINK_FAULT_S, FaultInjector
from bench.audit.load import create_text
from bench.audit.mesh import Mesh
from bench.audit.operator import SPREAD_LIMIT_S, Operator
from bench.audit.record import CANARY, NEVER, TEMPLATE_NAME, Change, Exchange, LinkFault, Observation
from bench.harness.lab_mesh import TIMEOUT_S

PROFILE_NAME = "voice"
TOOL_COUNT = 4
# Clients request the names from the last few, whether or not they are withdrawn.
RECENT_NAME_COUNT = 6
# The limit of one box.
MAX_NAME_COUNT = 8


@dataclass
class Revision:
    """A command and its repetitions. It may take effect from started_at on, and has from confirmed_at on."""

    # The template's text in effect, or the name of the profile's public tool.
    value: str
    started_at: float
    confirmed_at: float = NEVER
    # Its repetitions have the versions above the previous revision's, up to this one.
    version: float = NEVER


@dataclass
class NamedText:
    author: int
    text: str
    # Empty until a command has returned it.
    name: str = ""
    confirmed_at: float = NEVER
    withdrawal_started_at: float = NEVER
    withdrawal_confirmed_at: float = NEVER


@dataclass
class SiteHistory:
    public_paragraph: str
    edits: list[Revision] = field(default_factory=list)
    profiles: list[Revision] = field(default_factory=list)
    named_texts: list[NamedText] = field(default_factory=list)
    # By node: when its revocation began, and when every member of its zone had it.
    revocations: dict[int, tuple[float, float]] = field(default_factory=dict)


class SiteLoad:
    def __init__(self, mesh: Mesh, seed: int) -> None:
        self.mesh, self.nodes, self.record, self.seed = mesh, mesh.nodes, mesh.record, seed
        self.rng, self.injector = random.Random(seed), FaultInjector(mesh)
        self.operator = Operator(mesh, self.injector, self.rng)
        self.history = SiteHistory(create_text(self.rng, 120))
        self.house_prefix = create_text(self.rng, 600)
        self.tools = [
            {"type": "function", "function": {"name": f"tool{index}", "description": create_text(self.rng, 100)}}
            for index in range(TOOL_COUNT)
        ]
        # The last node of the first zone, and a gateway of the last.
        self.nodes_to_revoke = [mesh.zone_size - 1, len(self.nodes) - mesh.zone_size + 1]

    def add_revision(self, revisions: list[Revision], value: str, *arguments: str) -> Change:
        revisions.append(revision := Revision(value, time.time()))
        change = self.operator.repeat_until_confirmed(*arguments)
        if change.error or change.version is None:
            raise RuntimeError(f"no confirmed version: {change}")
        revision.confirmed_at, revision.version = change.ended_at, change.version
        return change

    def edit_template(self) -> Change:
        edits = self.history.edits
        text = f"{self.house_prefix} edit{len(edits)} {create_text(self.rng, 60)}"
        arguments = ("template", "publish", self.operator.write_text(TEMPLATE_NAME, text))
        if edits and self.rng.random() < 0.3:
            self.add_revision(edits, edits[-1].value, *arguments, "--stage")
            time.sleep(self.rng.uniform(0, 5))
            arguments = ("template", "activate", TEMPLATE_NAME)
        self.operator.texts[TEMPLATE_NAME] = text
        return self.add_revision(edits, text, *arguments)

    def create_client_messages(self, private_text: str) -> list[dict[str, str]]:
        system_text = f"{self.history.public_paragraph}\n\n{private_text}"
        return [{"role": "system", "content": system_text}, {"role": "user", "content": "Turn it on."}]

    def publish_profile(self) -> None:
        tool: Any = self.tools[len(self.history.profiles) % TOOL_COUNT]
        paths = [self.mesh.key_path.with_name(f"home{index}.json") for index in range(2)]
        for path in paths:
            messages = self.create_client_messages(create_text(self.rng, 40))
            path.write_text(json.dumps({"model": TEMPLATE_NAME, "messages": messages, "tools": [tool]}))
        arguments = ("client", "publish", PROFILE_NAME, *map(str, paths), "--distinct-homes")
        self.add_revision(self.history.profiles, tool["function"]["name"], *arguments)

    def revoke_node(self, index: int) -> None:
        operator, started_at = self.operator, time.time()
        operator.members.remove(index)
        self.history.revocations[index] = (started_at, NEVER)
        operator.repeat_until_confirmed("revoke", self.record.node_ids[index])
        with self.injector.link_lock:
            operator.observe_members("revocation_delay", self.has_member_count, True)
            self.history.revocations[index] = (started_at, time.time())

    def observe_revoked_nodes(self) -> None:
        for index, (_, revoked_at) in self.history.revocations.items():
            earlier_texts = {edit.value for edit in self.history.edits if edit.started_at < revoked_at}
            later_texts = {edit.value for edit in self.history.edits} - earlier_texts
            saved_count = sum(self.operator.has_saved_text(index, text) for text in later_texts)
            self.record.observations.append(Observation("revoked_records", index, 0, 0, saved_count))

    def has_member_count(self, index: int) -> bool:
        members = set(self.record.list_zone_nodes(index)).intersection(self.operator.members)
        return self.operator.get_member_count(index) == len(members)

    def observe_text(self, promise: str) -> None:
        def has_last_edit(index: int) -> bool:
            return self.operator.get_template(index, TEMPLATE_NAME).get("text") == self.history.edits[-1].value

        self.operator.observe_members(promise, has_last_edit, True)

    def cut_power_after_edit(self) -> None:
        """Stop every node as soon as an edit is confirmed, and wipe the command's node and one of each zone."""
        with ExitStack() as exit_stack:
            for lock in (self.injector.link_lock, *self.injector.locks):
                exit_stack.enter_context(lock)
            change = self.edit_template()
            self.injector.kill_mesh([change.node, *range(0, len(self.nodes), self.mesh.zone_size)])
            self.observe_text("change_survives")

    def run_operator(self, started_at: float, deadline: float) -> None:
        # By share of the run's duration.
        steps = {
            0.2: self.cut_power_after_edit,
            0.45: lambda: self.revoke_node(self.nodes_to_revoke[0]),
            0.6: lambda: self.revoke_node(self.nodes_to_revoke[1]),
            0.8: self.cut_power_after_edit,
        }
        while time.time() < deadline or steps:
            if steps and time.time() > started_at + min(steps) * (deadline - started_at):
                steps.pop(min(steps))()
            self.publish_profile() if self.rng.random() < 0.3 else self.edit_template()
            if self.rng.random() < 0.3:
                self.operator.switch_computer()
            time.sleep(self.rng.expovariate(1 / 4))
            self.observe_revoked_nodes()

    def run_resident_command(self, index: int, *arguments: str) -> Any:
        """Repeat the command until it is confirmed, as the manual says."""
        command = [str(self.mesh.binary), "template", *arguments, "--json", f"--config={self.nodes[index].config_path}"]
        started_at = time.time()
        while (result := subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)).returncode:
            if time.time() > started_at + MAX_LINK_FAULT_S + 2 * SPREAD_LIMIT_S:
                raise RuntimeError(f"{command} was not confirmed: {result.stderr}")
            time.sleep(0.5)
        self.record.observations.append(Observation("name_confirmed", index, time.time() - started_at, "", ""))
        return json.loads(result.stdout)

    def run_residents(self, deadline: float) -> None:
        rng, named_texts = random.Random(f"{self.seed} residents"), self.history.named_texts
        while time.time() < deadline:
            counts = Counter(text.author for text in named_texts if text.withdrawal_started_at == NEVER)
            members = (index for index in range(len(self.nodes)) if index not in self.nodes_to_revoke)
            if not (authors := [index for index in members if counts[index] < MAX_NAME_COUNT]):
                return
            author = rng.choice(authors)
            named_text = NamedText(author, f"recipe{len(named_texts)} {create_text(rng, 300)}")
            path = self.operator.write_text("recipes", named_text.text)
            named_text.name = self.run_resident_command(author, "name", path, "--yes")["name"]
            named_text.confirmed_at = time.time()
            named_texts.append(named_text)
            time.sleep(rng.expovariate(1 / 3))
            # Every second name is withdrawn, after one later naming.
            if len(named_texts) % 2 == 0:
                named_text = named_texts[-2]
                named_text.withdrawal_started_at = time.time()
                self.run_resident_command(named_text.author, "withdraw", named_text.name)
                named_text.withdrawal_confirmed_at = time.time()

    def run_cable_cuts(self, mean_gap_s: float, deadline: float) -> None:
        rng = random.Random(f"{self.seed} cables")
        while (started_at := time.time() + rng.expovariate(1 / mean_gap_s)) < deadline:
            time.sleep(max(started_at - time.time(), 0))
            with self.injector.link_lock:
                fault = LinkFault(list(self.record.list_zone_nodes(0)), "partition", time.time())
                self.injector.inject_link_fault(fault, min(rng.uniform(1, 20), max(deadline - time.time(), 0)))

    def send_prompt(self, rng: random.Random, node: int, kind: str, model: str) -> None:
        secret = f"{CANARY}{rng.getrandbits(48):012x}"
        messages = self.create_client_messages(f"{secret} {create_text(rng, rng.randint(0, 20))}")
        if kind != "profile":
            messages[0]["content"] = secret
        exchange = Exchange(
            node, kind, secret, rng.choice(["openai", "ollama"]), rng.random() < 0.6, [messages], [0], 3
        )
        if kind == "profile":
            exchange.tools = rng.sample(self.tools, rng.randint(1, TOOL_COUNT))
        self.record.exchanges.append(exchange)
        send_request(self.nodes[node].url, model, messages, 0, None, exchange)

    def run_client(self, node: int, deadline: float) -> None:
        """Retries quickly, so that the first request after a start arrives before the node's first sync."""
        rng = random.Random(f"{self.seed} client {node}")
        while time.time() < deadline:
            kind, named_texts = rng.choice(["model", "model", "profile", "name"]), self.history.named_texts
            if kind != "name":
                self.send_prompt(rng, node, kind, TEMPLATE_NAME)
            elif named_texts:
                self.send_prompt(rng, node, kind, rng.choice(named_texts[-RECENT_NAME_COUNT:]).name)
            idle_until = time.time() + rng.expovariate(1 / 2)
            while time.time() < idle_until and self.nodes[node].is_running():
                time.sleep(0.05)
            time.sleep(0.05)

    def request_all_names(self, node: int) -> None:
        rng = random.Random(f"{self.seed} names {node}")
        for named_text in self.history.named_texts:
            if named_text.author in self.record.list_zone_nodes(node):
                self.send_prompt(rng, node, "name", named_text.name)
