"""The operator of an audit: publishes, stages, rolls back and revokes during faults, and records what nodes report."""

import json
import random
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from typing import Any

from bench.audit.faults import MAX_LINK_FAULT_S, FaultInjector
from bench.audit.mesh import Mesh, run_kvmesh
from bench.audit.record import NEVER, TEMPLATE_NAME, Change, Observation
from bench.harness.lab_mesh import TIMEOUT_S

# Each version of this template has a unique text, which a search of the nodes' files can find.
NOTICE_NAME = "notice"
SPREAD_LIMIT_S = 60.0
# Edits pause in every other such period, so that prompts have one expected text.
EDIT_PERIOD_S = 40.0


class Operator:
    def __init__(self, mesh: Mesh, injector: FaultInjector, rng: random.Random) -> None:
        self.mesh, self.binary, self.record, self.nodes = mesh, mesh.binary, mesh.record, mesh.nodes
        self.injector, self.rng = injector, rng
        # Each path stands for one computer, because the files beside a key record what was signed with it.
        self.key_path, self.other_key_path = mesh.key_path, mesh.key_path.with_stem("other-computer")
        run_kvmesh(self.binary, "init", "--restore", self.key_path, "--operator-key", self.other_key_path)
        self.members = list(range(len(self.nodes)))
        # The last confirmed text of each template.
        self.texts: dict[str, str] = {}
        # Published after every member had the revocation.
        self.later_notices: list[str] = []

    def run_command(self, *arguments: str) -> Change:
        """Change the mesh through a random member, which may be down."""
        node, started_at = self.rng.choice(self.members), time.time()
        command = [self.binary, *arguments, "--yes", "--json"]
        command += ["--url", self.nodes[node].url, "--operator-key", self.key_path]
        result = subprocess.run(list(map(str, command)), capture_output=True, text=True, timeout=TIMEOUT_S, check=False)
        error = result.stderr.splitlines()[-1] if result.returncode else None
        version = None if error else json.loads(result.stdout).get("version")
        change = Change(node, list(arguments), started_at, time.time(), error, version, exit_status=result.returncode)
        self.record.changes.append(change)
        return change

    def repeat_until_confirmed(self, *arguments: str) -> Change:
        """Follows the operator's guide, which says to repeat a command that fails."""
        started_at = time.time()
        deadline = started_at + MAX_LINK_FAULT_S + 2 * SPREAD_LIMIT_S
        while (change := self.run_command(*arguments)).error and time.time() < deadline:
            time.sleep(0.5)
        observation = Observation("change_confirmed", change.node, time.time() - started_at, "", change.error or "")
        self.record.observations.append(observation)
        return change

    def write_text(self, name: str, text: str) -> str:
        """Return the path of a file that `template publish` publishes as name."""
        path = self.key_path.with_name(f"{name}.txt")
        path.write_text(text)
        return str(path)

    def publish_text(self, name: str, text: str, *options: str) -> Change:
        self.texts[name] = text
        return self.repeat_until_confirmed("template", "publish", self.write_text(name, text), *options)

    def publish_notice(self) -> Change:
        text = f"Notice number {len(self.record.notice_texts)} of the audit."
        self.record.notice_texts.append(text)
        change = self.publish_text(NOTICE_NAME, text)
        if not change.error:
            change.copy_nodes = [index for index in range(len(self.nodes)) if self.has_saved_text(index, text)]
        change.ended_at = time.time()
        return change

    def has_saved_text(self, index: int, text: str) -> bool:
        while True:
            try:
                paths = (self.nodes[index].data_directory / "records").glob("*[0-9]")
                return any(text.encode() in path.read_bytes() for path in paths)
            except FileNotFoundError:
                # A compaction has moved the records to a new file.
                continue

    def switch_computer(self) -> None:
        self.key_path, self.other_key_path = self.other_key_path, self.key_path

    def edit_template(self, uses_two_computers: bool) -> None:
        current_text = self.texts[TEMPLATE_NAME]
        other_text = next(text for text in self.record.published_texts if text != current_text)
        started_at, _, text = self.record.template_periods.pop()
        self.record.template_periods.append((started_at, time.time(), text))
        action = "rollback" if uses_two_computers else self.rng.choice(["publish", "activate", "rollback"])
        change = self.publish_text(TEMPLATE_NAME, other_text, *(["--stage"] if action == "activate" else []))
        if uses_two_computers:
            self.switch_computer()
        if action != "publish":
            change = self.repeat_until_confirmed("template", action, TEMPLATE_NAME)
        if action == "rollback":
            self.texts[TEMPLATE_NAME] = current_text
        # The next edit would hide a wrong text. The node may be down by now, or have an old disk.
        template = self.get_template(change.node, TEMPLATE_NAME)
        if template and template["version"] == change.version:
            promise = "other_computer_rollback" if uses_two_computers else "edited_text"
            actual, expected = map(self.record.published_texts.index, (template["text"], self.texts[TEMPLATE_NAME]))
            self.record.observations.append(Observation(promise, change.node, 0, expected, actual))
            # One wrong edit is one violation.
            self.texts[TEMPLATE_NAME] = template["text"]
        self.record.template_periods.append((time.time(), NEVER, self.texts[TEMPLATE_NAME]))

    def edit_from_two_computers(self) -> None:
        """Edits from two computers in different partitions may conflict, so the mesh is connected and converged."""
        with self.injector.link_lock:
            self.observe_state("changes_converge")
            self.edit_template(uses_two_computers=True)
            self.observe_state("changes_converge")

    def get_template(self, index: int, name: str) -> dict[str, Any]:
        """Return an empty dictionary if the node is down or lacks the template."""
        command = [str(self.binary), "template", "show", name, "--json", "--url", self.nodes[index].url]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        return {} if result.returncode else dict(json.loads(result.stdout))

    def get_member_count(self, index: int) -> int | None:
        status = self.nodes[index].get_status()
        return int(status["membership"]["member_count"]) if status else None

    def get_state(self, index: int) -> dict[str, Any]:
        """Return the node's member count and template texts."""
        texts = {name: self.get_template(index, name).get("text") for name in self.texts}
        return {"member_count": self.get_member_count(index), **texts}

    def observe_members(self, promise: str, get_actual: Callable[[int], object], expected: object) -> None:
        started_at = time.time()

        def observe_member(index: int) -> Observation:
            while (actual := get_actual(index)) != expected and time.time() < started_at + SPREAD_LIMIT_S:
                time.sleep(0.25)
            return Observation(promise, index, time.time() - started_at, expected, actual)

        with ThreadPoolExecutor(len(self.members)) as pool:
            self.record.observations += pool.map(observe_member, self.members)

    def observe_state(self, promise: str) -> None:
        self.observe_members(promise, self.get_state, {"member_count": len(self.members), **self.texts})

    def publish_first_text(self) -> None:
        self.publish_text(TEMPLATE_NAME, self.record.published_texts[0])
        self.record.template_periods.append((time.time(), NEVER, self.texts[TEMPLATE_NAME]))
        self.observe_state("changes_converge")

    def kill_mesh_after_change(self) -> None:
        """Kill every node as soon as a change is confirmed, and wipe two of the nodes that have it.

        Nodes that ran the oldest remaining `--old-binary` restart with the current one.
        """
        with ExitStack() as exit_stack:
            for lock in (self.injector.link_lock, *self.injector.locks):
                exit_stack.enter_context(lock)
            change = self.publish_notice()
            self.mesh.upgrade_oldest_binary()
            self.injector.kill_mesh([change.node, *(set(change.copy_nodes or []) - {change.node})][:2])
            self.observe_state("change_survives")

    def revoke_last_member(self) -> None:
        """The revocation may fall into a partition. Its deadline then counts from the end of that."""
        self.record.revoked_node = index = self.members.pop()
        self.repeat_until_confirmed("revoke", self.record.node_ids[index])
        with self.injector.link_lock:
            self.observe_members("revocation_delay", self.get_member_count, len(self.members))
            self.record.revoked_at = time.time()

    def run_changes(self, started_at: float, deadline: float) -> None:
        # By share of the run's duration.
        steps = [(0.3, self.kill_mesh_after_change), (0.5, self.revoke_last_member), (0.8, self.kill_mesh_after_change)]
        while time.time() < deadline or steps:
            if steps and time.time() > started_at + steps[0][0] * (deadline - started_at):
                steps.pop(0)[1]()
            if (time.time() - started_at) // EDIT_PERIOD_S % 2 == 0 and self.rng.random() < 0.5:
                if self.rng.random() < 0.5 and not self.injector.link_lock.locked():
                    self.edit_from_two_computers()
                else:
                    self.edit_template(uses_two_computers=False)
                continue
            self.publish_notice()
            time.sleep(self.rng.expovariate(0.5))
            if (index := self.record.revoked_node) is not None:
                self.later_notices.append(self.texts[NOTICE_NAME])
                saved_notices = [text for text in self.later_notices if self.has_saved_text(index, text)]
                self.record.observations.append(Observation("revoked_records", index, 0, [], saved_notices))
