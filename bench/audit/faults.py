"""Kills, pauses and restarts the processes of an audit, damages or replaces their files, and cuts their links."""

import random
import shutil
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from bench.audit.file_checks import list_block_files
from bench.audit.forgery import forge_shared_blocks
from bench.audit.mesh import Mesh
from bench.audit.record import ERASING_ACTIONS, NEVER, PARTITION_ACTIONS, STOPPING_ACTIONS, Fault, LinkFault
from bench.audit.relay import BASE_LOSS
from bench.harness.lab_mesh import read_peak_rss_bytes

FAULT_WEIGHTS = {"kill": 3, "terminate": 1, "wipe": 1, "restore": 1, "pause": 3, "corrupt": 6, "delete": 3}
POWER_LOSS_WEIGHT = 5
WIPED_DIRECTORIES = ("blocks", "state", "records", "templates")
HIGH_LOSS = 0.3
FORGERY_PERIOD_S = 25.0
# Beyond the 24 s after which a neighbor counts as unreachable.
MAX_LINK_FAULT_S = 40.0
# A confirmed change may have only three copies until a partition has ended and the change has spread.
MAX_ERASURES_PER_PARTITION = 2
PARTITION_RECOVERY_S = 20.0


class FaultInjector:
    def __init__(self, mesh: Mesh) -> None:
        self.nodes, self.record, self.relay = mesh.nodes, mesh.record, mesh.relay
        self.has_disk_images = all(node.disk_image for node in self.nodes)
        # Held during a fault of that node.
        self.locks = [threading.Lock() for _ in self.nodes]
        # Held during a link fault.
        self.link_lock = threading.Lock()

    def stop_node(self, index: int, action: str) -> Fault:
        """Return the fault, which lasts until `start_node`."""
        node = self.nodes[index]
        if is_running := node.is_running():
            self.record.peak_rss_bytes.append(read_peak_rss_bytes(node.process.pid))
            self.record.memory_secrets.append((index, node.memory_scanner.find_secrets(node.process.pid)))
        fault = Fault(index, action, time.time(), ended_at=NEVER)
        self.record.faults.append(fault)
        if is_running:
            node.process.send_signal(signal.SIGTERM if action == "terminate" else signal.SIGKILL)
            node.process.wait()
        else:
            print(f"node {index} had exited with the status {node.process.returncode}")
            self.record.exited_nodes.append(index)
        if node.disk_image and action == "power_loss":
            node.disk_image.drop_unsynced_writes()
        fault.file_names = [path.name for path in list_block_files(node.directory)]
        self.record.cache_sizes_bytes.append(sum(path.stat().st_size for path in node.data_directory.glob("blocks/*")))
        backup_directory = node.directory / "backup"
        if not backup_directory.exists():
            shutil.copytree(node.data_directory, backup_directory)
        if action == "restore":
            # The directory itself may be a mount point.
            for path in node.data_directory.iterdir():
                shutil.rmtree(path) if path.is_dir() else path.unlink()
            shutil.copytree(backup_directory, node.data_directory, dirs_exist_ok=True)
        for name in WIPED_DIRECTORIES if action == "wipe" else ():
            shutil.rmtree(node.data_directory / name, ignore_errors=True)
        if node.disk_image and action in ERASING_ACTIONS:
            node.disk_image.sync_writes()
        return fault

    def start_node(self, fault: Fault) -> None:
        fault.restarted_at = time.time()
        self.nodes[fault.node].start_process()
        fault.ended_at = time.time()

    def kill_mesh(self, wiped_nodes: list[int]) -> None:
        """Kill all nodes at once and restart them. The caller holds all locks."""
        action = "power_loss" if self.has_disk_images else "kill"
        actions = ["wipe" if index in wiped_nodes else action for index in range(len(self.nodes))]
        with ThreadPoolExecutor(len(self.nodes)) as pool:
            faults = list(pool.map(self.stop_node, range(len(self.nodes)), actions))
            list(pool.map(self.start_node, faults))

    def count_erasures_in_partition(self) -> int:
        partitions = [
            fault
            for fault in self.record.link_faults
            if fault.action in PARTITION_ACTIONS and time.time() < fault.ended_at + PARTITION_RECOVERY_S
        ]
        started_at = min((partition.started_at for partition in partitions), default=NEVER)
        return sum(fault.action in ERASING_ACTIONS and fault.ended_at > started_at for fault in self.record.faults)

    def inject_fault(self, rng: random.Random, index: int, action: str) -> None:
        node = self.nodes[index]
        if action in ERASING_ACTIONS and self.count_erasures_in_partition() >= MAX_ERASURES_PER_PARTITION:
            action = "kill"
        # forge_block needs intact files.
        if index == self.record.dishonest_node and action == "corrupt":
            return
        if action in STOPPING_ACTIONS:
            fault = self.stop_node(index, action)
            if action == "forge":
                forge_shared_blocks(node.directory, self.record.node_ids[index])
                # Without its certificates, the node signs the forged state as an origin and as a verifier.
                if rng.random() < 0.5:
                    shutil.rmtree(node.data_directory / "templates", ignore_errors=True)
            time.sleep(rng.uniform(0, 3))
            self.start_node(fault)
            return
        fault = Fault(index, action, time.time())
        if action == "pause":
            node.process.send_signal(signal.SIGSTOP)
            time.sleep(rng.uniform(0.5, 4))
            node.process.send_signal(signal.SIGCONT)
        elif paths := list_block_files(node.directory):
            path = rng.choice(paths)
            fault.file_names = [path.name]
            # The node may evict the block at any time.
            with suppress(FileNotFoundError):
                path.unlink() if action == "delete" else corrupt_file(rng, path)
        else:
            return
        fault.ended_at = time.time()
        self.record.faults.append(fault)

    def run_node_faults(self, rng: random.Random, victims: list[int], mean_gap_s: float, deadline: float) -> None:
        """Outages mostly hit the first of victims, so that the others reach the 30 s deadlines of their catalogs."""
        weights = FAULT_WEIGHTS | {"power_loss": POWER_LOSS_WEIGHT * self.has_disk_images}
        while time.time() < deadline:
            time.sleep(rng.expovariate(1 / mean_gap_s))
            action = rng.choices(list(weights), list(weights.values()))[0]
            index = victims[int(len(victims) * rng.random() ** (1 if action in ("corrupt", "delete") else 3))]
            with self.locks[index]:
                self.inject_fault(rng, index, action)

    def run_forgeries(self, rng: random.Random, index: int, deadline: float) -> None:
        while time.time() + FORGERY_PERIOD_S < deadline:
            time.sleep(FORGERY_PERIOD_S)
            with self.locks[index]:
                self.inject_fault(rng, index, "forge")

    def inject_link_fault(self, fault: LinkFault, duration_s: float) -> None:
        others = [index for index in range(len(self.nodes)) if index not in fault.nodes]
        loss = 1.0 if fault.action in PARTITION_ACTIONS else HIGH_LOSS
        self.record.link_faults.append(fault)
        if fault.action != "block_receiving":
            self.relay.set_loss(fault.nodes, others, loss)
        if fault.action != "block_sending":
            self.relay.set_loss(others, fault.nodes, loss)
        time.sleep(duration_s)
        self.relay.set_loss([*fault.nodes, *others], [*fault.nodes, *others], BASE_LOSS)
        fault.ended_at = time.time()

    def run_link_faults(self, rng: random.Random, mean_gap_s: float, deadline: float) -> None:
        while (started_at := time.time() + rng.expovariate(1 / mean_gap_s)) < deadline:
            time.sleep(max(started_at - time.time(), 0))
            nodes = rng.sample(range(len(self.nodes)), rng.randint(1, len(self.nodes) // 2))
            action = rng.choice([*sorted(PARTITION_ACTIONS), "loss", "loss"])
            with self.link_lock:
                duration_s = min(rng.uniform(1, MAX_LINK_FAULT_S), max(deadline - time.time(), 0))
                self.inject_link_fault(LinkFault(nodes, action, time.time()), duration_s)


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
