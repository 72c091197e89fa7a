"""The operator of an audit: publishes, stages, rolls back and revokes during faults, and records what nodes report."""

import json
import random
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from audit_faults import FaultInjector
from audit_record import NEVER, Change, Observation
from harness.lab_mesh import TIMEOUT_S, read_url

# Prompts use this template, which alternates between the record's published_texts.
TEMPLATE_NAME = "house"
# Each version of this template has a unique text, which a search of the nodes' files can find.
NOTICE_NAME = "notice"
SPREAD_LIMIT_S = 60.0


def get_status(url: str) -> dict[str, Any] | None:
    body = read_url(f"{url}/status")
    return json.loads(body) if body else None


class Operator:
    def __init__(self, binary: Path, key_path: Path, injector: FaultInjector, rng: random.Random) -> None:
        self.binary, self.key_path, self.injector, self.rng = binary, key_path, injector, rng
        self.record, self.nodes = injector.record, injector.nodes
        self.members = list(range(len(self.nodes)))
        # The last confirmed text of each template.
        self.texts: dict[str, str] = {}

    def run_command(self, *arguments: str) -> Change:
        """Change the mesh through a random member, which may be down."""
        node, started_at = self.rng.choice(self.members), time.time()
        command = [self.binary, *arguments, "--yes", "--json"]
        command += ["--url", self.nodes[node].url, "--operator-key", self.key_path]
        result = subprocess.run(list(map(str, command)), capture_output=True, text=True, timeout=TIMEOUT_S, check=False)
        error = result.stderr.splitlines()[-1] if result.returncode else None
        version = None if error else json.loads(result.stdout).get("version")
        self.record.changes.append(Change(node, list(arguments), started_at, time.time(), error, version))
        return self.record.changes[-1]

    def repeat_until_confirmed(self, *arguments: str) -> Change:
        """Follows the operator's guide, which says to repeat a command that fails."""
        started_at = time.time()
        while (change := self.run_command(*arguments)).error and time.time() < started_at + SPREAD_LIMIT_S:
            time.sleep(0.5)
        observation = Observation("change_confirmed", change.node, time.time() - started_at, "", change.error or "")
        self.record.observations.append(observation)
        return change

    def publish_text(self, name: str, text: str, *options: str) -> Change:
        path = self.key_path.with_name(f"{name}.txt")
        path.write_text(text)
        self.texts[name] = text
        return self.repeat_until_confirmed("template", "publish", str(path), *options)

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

    def edit_template(self) -> None:
        current_text = self.texts[TEMPLATE_NAME]
        other_text = next(text for text in self.record.published_texts if text != current_text)
        action = self.rng.choice(["publish", "activate", "rollback"])
        change = self.publish_text(TEMPLATE_NAME, other_text, *(["--stage"] if action == "activate" else []))
        if action != "publish":
            change = self.repeat_until_confirmed("template", action, TEMPLATE_NAME)
        if action == "rollback":
            self.texts[TEMPLATE_NAME] = current_text
        # The next edit would hide a wrong text. The node may be down by now, or have an old disk.
        template = self.get_template(change.node, TEMPLATE_NAME)
        if template and template["version"] == change.version:
            observation = Observation("edited_text", change.node, 0, self.texts[TEMPLATE_NAME], template["text"])
            self.record.observations.append(observation)

    def get_template(self, index: int, name: str) -> dict[str, Any]:
        """Return an empty dictionary if the node is down or lacks the template."""
        command = [str(self.binary), "template", "show", name, "--json", "--url", self.nodes[index].url]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        return {} if result.returncode else dict(json.loads(result.stdout))

    def get_state(self, index: int) -> dict[str, Any]:
        """Return the node's member count and template texts."""
        status = get_status(self.nodes[index].url)
        texts = {name: self.get_template(index, name).get("text") for name in self.texts}
        return {"member_count": status and status["membership"]["member_count"], **texts}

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

    def kill_mesh_after_change(self) -> None:
        """Kill every node as soon as a change is confirmed, and wipe two of the nodes that have it."""
        with ExitStack() as exit_stack:
            for lock in self.injector.locks:
                exit_stack.enter_context(lock)
            change = self.publish_notice()
            for period in self.record.revoked_periods[-1:]:
                period[1] = time.time()
            self.injector.kill_mesh([change.node, *(set(change.copy_nodes or []) - {change.node})][:2])
            self.observe_state("change_survives")
            if self.record.revoked_periods:
                self.record.revoked_periods.append([time.time(), NEVER])

    def revoke_last_member(self) -> None:
        self.record.revoked_node = index = self.members.pop()
        self.repeat_until_confirmed("revoke", self.record.node_ids[index])
        # A member that loses the revocation with its disk treats the box as a member until its next sync.
        self.injector.stop_erasing_disks()
        self.observe_members("revocation_delay", lambda index: self.get_state(index)["member_count"], len(self.members))
        self.record.revoked_periods.append([time.time(), NEVER])

    def run_changes(self, started_at: float, deadline: float) -> None:
        # By share of the run's duration.
        steps = [(0.3, self.kill_mesh_after_change), (0.6, self.revoke_last_member), (0.8, self.kill_mesh_after_change)]
        while time.time() < deadline or steps:
            if steps and time.time() > started_at + steps[0][0] * (deadline - started_at):
                steps.pop(0)[1]()
            if self.rng.random() < 0.3:
                self.edit_template()
                continue
            self.publish_notice()
            time.sleep(self.rng.expovariate(0.5))
            if (index := self.record.revoked_node) is not None:
                is_saved = self.has_saved_text(index, self.texts[NOTICE_NAME])
                self.record.observations.append(Observation("revoked_records", index, 0, False, is_saved))
