"""Enrols, starts and inspects the nodes of an audit, with the commands of the operator's guide."""

import argparse
import json
import shutil
import socket
import subprocess
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from harness.lab_mesh import parse_metrics, read_url, run_process, wait_until

from audit.memory_scan import MemoryScanner, build_library
from audit.packet_checks import CALLS_FILE_NAME
from audit.record import Record
from audit.relay import Relay

SOCKET_CALLS = "connect,sendto,sendmsg,sendmmsg,setsockopt"
# strace slows a node down, so only this one runs under it.
TRACED_NODE = 1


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
        self.process: subprocess.Popen[bytes]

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
    def __init__(self, options: argparse.Namespace, exit_stack: ExitStack) -> None:
        directory: Path = options.output_directory.absolute()
        self.binary: Path = options.binary_directory / "kvmesh"
        self.key_path, invitation_path = directory / "operator.key", directory / "invitation"
        node_ips = [f"127.78.0.{index + 1}" for index in range(options.nodes)]
        mesh_port, http_port = (reserve_port(exit_stack, kind) for kind in (socket.SOCK_DGRAM, socket.SOCK_STREAM))
        self.relay = Relay(node_ips, mesh_port, 100 if options.model else 50, directory / "packets.bin")
        self.relay.start_process(exit_stack)
        run_kvmesh(self.binary, "init", "--operator-key", self.key_path)
        join_options = [f"--join-address={ip}:{mesh_port}" for ip in node_ips[:2]]
        run_kvmesh(self.binary, "invite", invitation_path, "--operator-key", self.key_path, *join_options)
        # Small enough to cause evictions.
        self.cache_budget_bytes = 150_000_000 if options.model else 40_000_000
        build_library(directory)
        self.nodes = []
        for index, ip in enumerate(node_ips):
            binary = options.old_binary if options.old_binary and index % 2 == 0 else self.binary
            is_traced = index == TRACED_NODE and shutil.which("strace") is not None
            node = Node(directory / f"node-{index}", f"http://{ip}:{http_port}", binary, is_traced, exit_stack)
            self.write_config(node, f"{ip}:{mesh_port}", options.model)
            arguments = ("--config", node.config_path, "--label", index, "--keep-invitation")
            run_kvmesh(binary, "join", invitation_path, *arguments)
            node.start_process()
            self.nodes.append(node)
        wait_until(
            lambda: all(node.count_reachable_neighbors() == len(node_ips) - 1 for node in self.nodes),
            "all nodes are neighbors",
        )
        closure_options = ("--operator-key", self.key_path, "--url", self.nodes[0].url, "--yes")
        run_kvmesh(self.binary, "invite", "--close", invitation_path, *closure_options)
        node_ids = [(node.get_status() or {})["membership"]["id"] for node in self.nodes]
        directories = [node.directory for node in self.nodes]
        self.record = Record(
            directories, node_ids, node_ips, self.relay.capture_path, not options.model, self.cache_budget_bytes
        )

    def write_config(self, node: Node, mesh_address: str, model_path: Path | None) -> None:
        settings: dict[str, object] = {
            "data_directory": str(node.data_directory),
            "cache.budget_bytes": self.cache_budget_bytes,
            "http.listen_address": node.url.removeprefix("http://"),
            "mesh.listen_address": mesh_address,
            "lab.relay_port": self.relay.port,
            "lab.trace_file": str(node.directory / "trace.jsonl"),
        }
        # The engines are slow enough that fetching pays.
        if model_path:
            settings |= {"model.path": str(model_path.absolute()), "model.thread_count": 1}
            settings |= {"lab.throttle_tokens_per_s": 43}
        else:
            settings |= {"lab.stand_in.prefill_tokens_per_s": 250}
        node.directory.mkdir()
        node.config_path.write_text("".join(f"{key} = {json.dumps(value)}\n" for key, value in settings.items()))
