"""Enrols, starts and inspects the nodes of an audit, with the commands of the operator's guide."""

import argparse
import json
import shutil
import socket
import subprocess
from collections.abc import Sequence
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from bench.audit.disk_image import DiskImage
from bench.audit.memory_scan import MemoryScanner, build_library
from bench.audit.packet_checks import CALLS_FILE_NAME
from bench.audit.record import DEFAULT_NEIGHBOR_COUNT, GATEWAY_COUNT, Record
from bench.audit.relay import Relay
from bench.harness.lab_mesh import parse_metrics, read_url, run_process, wait_until

SOCKET_CALLS = "connect,sendto,sendmsg,sendmmsg,setsockopt"
# strace slows a node down, so only this one runs under it.
TRACED_NODE = 1
# For the file system's journal, and the flash that a node leaves free.
IMAGE_RESERVE_BYTES = 400_000_000


def run_kvmesh(binary: Path, *arguments: object) -> Any:
    command = [str(binary), *map(str, arguments), "--json"]
    return json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout)


def reserve_port(exit_stack: ExitStack, kind: socket.SocketKind) -> int:
    """The nodes bind this port on their own addresses, also after a restart."""
    reservation = exit_stack.enter_context(socket.socket(socket.AF_INET, kind))
    reservation.bind(("127.0.0.1", 0))
    return int(reservation.getsockname()[1])


class Node:
    def __init__(self, directory: Path, url: str, binary: Path, is_traced: bool, exit_stack: ExitStack) -> None:
        self.directory, self.url, self.binary = directory, url, binary
        self.is_traced, self.exit_stack = is_traced, exit_stack
        self.data_directory, self.config_path = directory / "data", directory / "kvmesh.toml"
        self.memory_scanner = MemoryScanner(directory)
        self.disk_image: DiskImage | None = None
        self.process: subprocess.Popen[bytes]

    def create_disk_image(self, size_bytes: int) -> None:
        self.disk_image = DiskImage(self.directory / "disk.img", self.data_directory, size_bytes)
        self.exit_stack.callback(self.disk_image.extract_files)

    def is_running(self) -> bool:
        return self.process.poll() is None

    def start_process(self) -> None:
        # The most verbose level of the node's own messages, so that the search for private text covers all of them.
        command = [str(self.binary), "serve", "--config", str(self.config_path), "--log-level", "debug"]
        if self.is_traced:
            # With -D the node stays the child. With -s 0 no data is logged.
            options = f"-D -f -A -qq -s 0 -e signal=none -e trace={SOCKET_CALLS}".split()
            command = ["strace", *options, "-o", str(self.directory / CALLS_FILE_NAME), *command]
        with (self.directory / "kvmesh.log").open("a") as log:
            # In this process group, a paused node would get SIGHUP when the shell that started the audit exits.
            process = run_process(command, stderr=log, env=self.memory_scanner.environment, start_new_session=True)
            self.process = self.exit_stack.enter_context(process)
        wait_until(lambda: read_url(f"{self.url}/healthz") or not self.is_running(), f"{self.url} is ready")

    def get_status(self) -> dict[str, Any] | None:
        body = read_url(f"{self.url}/status")
        return json.loads(body) if body else None

    def count_reachable_neighbors(self) -> int:
        return int(parse_metrics(read_url(f"{self.url}/metrics") or "").get("reachable_neighbors", 0))


class Mesh:
    def __init__(
        self, options: argparse.Namespace, exit_stack: ExitStack, binaries: Sequence[Path] = (), open_count: int = 0
    ) -> None:
        """The nodes run binaries in turn. The last open_count nodes join with an invitation that stays open.

        With options.zones, each zone has options.nodes consecutive nodes.
        """
        directory: Path = options.output_directory.absolute()
        self.binary: Path = options.binary_directory / "kvmesh"
        self.binaries = list(binaries or [self.binary])
        self.neighbor_count: int = getattr(options, "neighbor_count", DEFAULT_NEIGHBOR_COUNT)
        self.key_path, self.open_invitation_path = directory / "operator.key", directory / "open-invitation"
        self.zone_size: int = options.nodes
        node_ips = [f"127.78.0.{index + 1}" for index in range(options.nodes * getattr(options, "zones", 1))]
        mesh_port, http_port = (reserve_port(exit_stack, kind) for kind in (socket.SOCK_DGRAM, socket.SOCK_STREAM))
        self.mesh_addresses = [f"{ip}:{mesh_port}" for ip in node_ips]
        self.relay = Relay(node_ips, mesh_port, 100 if options.model else 50, directory / "packets.bin")
        self.relay.start_process(exit_stack)
        run_kvmesh(self.binary, "init", "--operator-key", self.key_path)
        # Small enough to cause evictions.
        self.cache_budget_bytes = 150_000_000 if options.model else 40_000_000
        build_library(directory)
        self.nodes = []
        for index, ip in enumerate(node_ips):
            binary = self.binaries[index % len(self.binaries)]
            is_traced = index == TRACED_NODE and bool(shutil.which("strace"))
            node = Node(directory / f"node-{index}", f"http://{ip}:{http_port}", binary, is_traced, exit_stack)
            self.write_config(node, self.mesh_addresses[index], options.model)
            if getattr(options, "power_loss", False):
                node.create_disk_image(2 * self.cache_budget_bytes + IMAGE_RESERVE_BYTES)
            self.nodes.append(node)
        directories = [node.directory for node in self.nodes]
        self.record = Record(
            directories, [], node_ips, self.relay.capture_path, not options.model, self.cache_budget_bytes
        )
        self.record.neighbor_count, self.record.zone_size = self.neighbor_count, self.zone_size
        self.create_invitation(self.open_invitation_path, 0)
        for first_index in range(0, len(self.nodes), self.zone_size):
            self.enrol_zone(first_index, open_count)

    def create_invitation(self, path: Path, first_index: int) -> None:
        """Its join addresses, which become a zone's gateways, are those of the nodes from first_index on."""
        addresses = self.mesh_addresses[first_index : first_index + GATEWAY_COUNT]
        options = [f"--operator-key={self.key_path}", *(f"--join-address={address}" for address in addresses)]
        if first_index:
            options += [f"--zone=zone{first_index}", f"--url={self.nodes[0].url}", "--yes"]
        run_kvmesh(self.binary, "invite", path, *options)

    def enrol_zone(self, first_index: int, open_count: int) -> None:
        nodes, path = self.nodes[first_index:][: self.zone_size], self.key_path.with_name(f"invitation{first_index}")
        if first_index:
            options = [f"--operator-key={self.key_path}", f"--url={self.nodes[0].url}", "--yes"]
            run_kvmesh(self.binary, "zone", "create", f"zone{first_index}", *options)
        self.create_invitation(path, first_index)
        for index, node in enumerate(nodes, first_index):
            arguments = ("--config", node.config_path, "--label", index, "--keep-invitation")
            is_open = index >= len(self.nodes) - open_count
            run_kvmesh(node.binary, "join", self.open_invitation_path if is_open else path, *arguments)
            node.start_process()
        self.record.node_ids += [(node.get_status() or {})["membership"]["id"] for node in nodes]
        wait_until(lambda: all(map(self.has_joined, nodes)), "all nodes have their members and neighbors")
        self.close_invitation(path)

    def has_joined(self, node: Node) -> bool:
        has_all_members = (node.get_status() or {})["membership"]["member_count"] == self.zone_size
        return has_all_members and node.count_reachable_neighbors() >= self.record.get_min_neighbor_count()

    def close_invitation(self, path: Path) -> None:
        # The last node of a cycle of binaries runs the newest one.
        url = self.nodes[len(self.binaries) - 1].url
        run_kvmesh(self.binary, "invite", "--close", path, "--operator-key", self.key_path, "--url", url, "--yes")

    def upgrade_oldest_binary(self) -> None:
        """Takes effect at each node's next start."""
        oldest_binary = self.binaries.pop(0) if self.binaries else None
        for node in self.nodes:
            if node.binary == oldest_binary:
                node.binary = self.binary

    def write_config(self, node: Node, mesh_address: str, model_path: Path | None) -> None:
        settings: dict[str, object] = {
            "data_directory": str(node.data_directory),
            "cache.budget_bytes": self.cache_budget_bytes,
            "http.listen_address": node.url.removeprefix("http://"),
            "mesh.listen_address": mesh_address,
            "mesh.neighbor_count": self.neighbor_count,
            "lab.relay_port": self.relay.port,
            "lab.trace_file": str(node.directory / "trace.jsonl"),
        }
        # The engines are slow enough that fetching pays.
        if model_path:
            settings |= {"model.path": str(model_path.absolute()), "model.thread_count": 1}
            # The default context of a box with 512 MB, whose limit the audit checks.
            settings |= {"model.context_tokens": 4096, "lab.throttle_tokens_per_s": 43}
        else:
            settings |= {"lab.stand_in.prefill_tokens_per_s": 250}
        node.directory.mkdir()
        node.config_path.write_text("".join(f"{key} = {json.dumps(value)}\n" for key, value in settings.items()))
