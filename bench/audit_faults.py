"""Kills, pauses and restarts the processes of an audit, and damages or replaces their files."""

import os
import random
import re
import shutil
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from audit_checker import list_block_files
from audit_record import ERASING_ACTIONS, NEVER, STOPPING_ACTIONS, Fault, Record
from harness.lab_mesh import Node, read_url, run_process, wait_until

FAULT_WEIGHTS = {"kill": 3, "terminate": 1, "wipe": 1, "restore": 1, "pause": 3, "corrupt": 6, "delete": 3}
ERASED_DIRECTORIES = ("blocks", "state", "records")


class FaultInjector:
    def __init__(self, nodes: list[Node], record: Record) -> None:
        self.nodes, self.record = nodes, record
        # Held during a fault of that node.
        self.locks = [threading.Lock() for _ in nodes]
        self.weights = FAULT_WEIGHTS

    def stop_erasing_disks(self) -> None:
        """Returns once no such fault is in progress."""
        self.weights = {action: weight for action, weight in FAULT_WEIGHTS.items() if action not in ERASING_ACTIONS}
        for lock in self.locks:
            with lock:
                pass

    def is_running(self, node: Node) -> bool:
        return node.process.poll() is None if node.process else Path(f"/proc/{node.pid}").exists()

    def get_backup_directory(self, index: int) -> Path:
        return self.nodes[index].data_directory.with_name("backup")

    def stop_node(self, index: int, action: str) -> Fault:
        """Return the fault, which lasts until `start_node`."""
        node, fault = self.nodes[index], Fault(index, action, time.time(), ended_at=NEVER)
        self.record.faults.append(fault)
        if self.is_running(node):
            peak_rss_kib = re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{node.pid}/status").read_text())[0]
            self.record.peak_rss_bytes.append(1024 * int(peak_rss_kib))
            os.kill(node.pid, signal.SIGTERM if action == "terminate" else signal.SIGKILL)
            wait_until(lambda: not self.is_running(node), f"node {index} has exited")
        else:
            print(f"node {index} had exited with the status {node.process and node.process.returncode}")
            self.record.exited_nodes.append(index)
        fault.file_names = [path.name for path in list_block_files(node.data_directory.parent)]
        backup_directory = self.get_backup_directory(index)
        if not backup_directory.exists():
            shutil.copytree(node.data_directory, backup_directory)
        for name in ERASED_DIRECTORIES if action in ERASING_ACTIONS else ():
            shutil.rmtree(node.data_directory / name, ignore_errors=True)
            if action == "restore" and (backup_directory / name).exists():
                shutil.copytree(backup_directory / name, node.data_directory / name)
        return fault

    def start_node(self, fault: Fault) -> None:
        node = self.nodes[fault.node]
        with (node.data_directory.parent / "kvmesh.log").open("a") as log:
            # In this process group, a paused node would get SIGHUP when the shell that started the audit exits.
            process = run_process(node.command, stderr=log, start_new_session=True)
            node.process = node.exit_stack.enter_context(process)
        node.pid = node.process.pid
        wait_until(lambda: read_url(f"{node.url}/healthz") or not self.is_running(node), f"{node.url} is ready")
        fault.ended_at = time.time()

    def kill_mesh(self, wiped_nodes: list[int]) -> None:
        """Kill all nodes at once and restart them. The caller holds all locks."""
        actions = ["wipe" if index in wiped_nodes else "kill" for index in range(len(self.nodes))]
        with ThreadPoolExecutor(len(self.nodes)) as pool:
            faults = list(pool.map(self.stop_node, range(len(self.nodes)), actions))
            list(pool.map(self.start_node, faults))

    def inject_fault(self, rng: random.Random, index: int, action: str) -> None:
        node = self.nodes[index]
        if action in STOPPING_ACTIONS:
            fault = self.stop_node(index, action)
            time.sleep(rng.uniform(0, 3))
            self.start_node(fault)
            return
        fault = Fault(index, action, time.time())
        if action == "pause":
            os.kill(node.pid, signal.SIGSTOP)
            time.sleep(rng.uniform(0.5, 4))
            os.kill(node.pid, signal.SIGCONT)
        elif paths := list_block_files(node.data_directory.parent):
            path = rng.choice(paths)
            fault.file_names = [path.name]
            # The node may evict the block at any time.
            with suppress(FileNotFoundError):
                path.unlink() if action == "delete" else corrupt_file(rng, path)
        else:
            return
        fault.ended_at = time.time()
        self.record.faults.append(fault)

    def run_faults(self, rng: random.Random, mean_gap_s: float, deadline: float) -> None:
        while time.time() < deadline:
            time.sleep(rng.expovariate(1 / mean_gap_s))
            index = rng.randrange(len(self.nodes))
            with self.locks[index]:
                weights = self.weights
                self.inject_fault(rng, index, rng.choices(list(weights), list(weights.values()))[0])


def corrupt_file(rng: random.Random, path: Path) -> None:
    """Truncate the file, or flip one bit of its header or payload."""
    with path.open("r+b") as file:
        content = file.read()
        if not content:
            return
        offset = rng.randrange(min(len(content), rng.choice([200, len(content), len(content)])))
        if rng.random() < 0.25:
            file.truncate(offset)
        else:
            file.seek(offset)
            file.write(bytes([content[offset] ^ 1 << rng.randrange(8)]))
