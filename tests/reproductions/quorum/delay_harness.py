"""Like mesh_harness, with a relay that can delay the packets of single nodes."""

import argparse
import contextlib
import functools
import heapq
import http.client
import json
import multiprocessing
import os
import random
import re
import select
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

MASK = 2**64 - 1
ROLE_TOKENS = {"system": 4, "user": 5, "assistant": 6}
WORDS = [
    "the",
    "residents",
    "may",
    "use",
    "laundry",
    "garden",
    "door",
    "after",
    "before",
    "quiet",
    "hours",
    "bicycle",
    "room",
    "key",
    "café",
    "naïve",
    "22:00",
    "rule,",
]


def mix_hash(seed, value):
    result = (seed + (value + 1) * 0x9E3779B97F4A7C15) & MASK
    result = ((result ^ result >> 30) * 0xBF58476D1CE4E5B9) & MASK
    result = ((result ^ result >> 27) * 0x94D049BB133111EB) & MASK
    return result ^ result >> 31


@functools.cache
def encode_word(word, tokenizer_version):
    data = word.encode()
    result = mix_hash(tokenizer_version, len(data))
    for offset in range(0, len(data), 8):
        result = mix_hash(result, int.from_bytes(data[offset : offset + 8], "little"))
    return max(result & 0xFFFFFFFF, 8)


def compute_answer(template_text, messages, max_tokens, variant=(0, 0)):
    """Return the stand-in's answer and prompt token count. variant is (model_version, tokenizer_version)."""
    if template_text is not None:
        has_system = messages[0]["role"] == "system"
        content = template_text + ("\n" + messages[0]["content"] if has_system else "")
        messages = [{"role": "system", "content": content}, *messages[has_system:]]
    tokens = []
    for message in messages:
        tokens += [
            ROLE_TOKENS[message["role"]],
            *(encode_word(word, variant[1]) for word in message["content"].split()),
            1,
        ]
    seed, words = functools.reduce(mix_hash, [*tokens, 6], mix_hash(0, variant[0])), []
    for _ in range(max_tokens):
        sample = mix_hash(seed, 0)
        words.append("".join(chr(97 + sample // 26**index % 26) for index in range(5)))
        seed = mix_hash(seed, encode_word(words[-1], variant[1]))
    return " ".join(words), len(tokens) + 1


def generate_text(generator, word_count):
    return " ".join(generator.choices(WORDS, k=word_count))


def wait_until(check_condition, description, timeout_s=120, interval_s=0.1):
    deadline = time.monotonic() + timeout_s
    while not (result := check_condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout of {timeout_s} s while waiting until {description}")
        time.sleep(interval_s)
    return result


def run_parallel(function, items):
    items = list(items)
    with ThreadPoolExecutor(max(len(items), 1)) as pool:
        return list(pool.map(function, items))


def find_free_port(ip, kind):
    with socket.socket(socket.AF_INET, kind) as probe:
        probe.bind((ip, 0))
        return probe.getsockname()[1]


class Relay:
    """Forwards the packets of `lab.relay_port`. A positive entry of block_counts drops one direction of a link."""

    def __init__(self, ips, link_mbps, loss):
        self.ips, self.link_mbps, self.loss, self.port, self.sockets = ips, link_mbps, loss, 0, []
        for ip in ips:
            endpoint = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
            endpoint.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2 << 20)
            endpoint.bind((ip, self.port))
            self.port = endpoint.getsockname()[1]
            self.sockets.append(endpoint)
        self.mesh_port = find_free_port(ips[0], socket.SOCK_DGRAM)
        context = multiprocessing.get_context("fork")
        self.block_counts, self.lock = context.RawArray("i", len(ips) ** 2), context.Lock()
        self.packet_counts = context.RawArray("q", len(ips) ** 2)
        # The additional loss of each node's radio, for the packets that it sends and for those that it receives.
        self.node_losses = context.RawArray("d", len(ips))
        # The additional delay of the packets that each node sends or receives.
        self.node_delays_s = context.RawArray("d", len(ips))
        self.plaintext_count = context.RawValue("q", 0)
        self.process = context.Process(target=self.forward_packets, args=[os.getpid()], daemon=True)
        self.process.start()

    def change_blocks(self, sources, destinations, increment):
        with self.lock:
            for source in sources:
                for destination in destinations:
                    self.block_counts[source * len(self.ips) + destination] += increment

    @contextlib.contextmanager
    def partition_nodes(self, indices, direction="both"):
        """Drop the packets between indices and all other nodes. direction is both, outbound or inbound."""
        others = [index for index in range(len(self.ips)) if index not in indices]
        pairs = [(indices, others)] * (direction != "inbound") + [(others, indices)] * (direction != "outbound")
        for pair in pairs:
            self.change_blocks(*pair, 1)
        try:
            yield
        finally:
            for pair in pairs:
                self.change_blocks(*pair, -1)

    def count_received_packets(self, index):
        return sum(self.packet_counts[index :: len(self.ips)])

    def forward_packets(self, parent_pid):
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        poller, node_count = select.epoll(), len(self.ips)
        descriptor_indices = {endpoint.fileno(): index for index, endpoint in enumerate(self.sockets)}
        address_indices = {(ip, self.mesh_port): index for index, ip in enumerate(self.ips)}
        for endpoint in self.sockets:
            poller.register(endpoint, select.EPOLLIN)
        deliveries, free_times = [], [0.0] * node_count
        while os.getppid() == parent_pid:
            for descriptor, _ in poller.poll(max(deliveries[0][0] - time.monotonic(), 0) if deliveries else 0.5):
                destination = descriptor_indices[descriptor]
                payload, address = self.sockets[destination].recvfrom(65535)
                source, now = address_indices.get(address), time.monotonic()
                self.plaintext_count.value += b"zqsecret" in payload or b"residents" in payload
                if source is None or self.block_counts[source * node_count + destination]:
                    continue
                if free_times[source] > now + 0.2 or random.random() < self.loss:
                    continue
                if random.random() < self.node_losses[source] or random.random() < self.node_losses[destination]:
                    continue
                if payload and random.random() < self.loss / 5:
                    payload = bytearray(payload)
                    payload[random.randrange(len(payload))] ^= 4
                free_times[source] = max(free_times[source], now) + len(payload) * 8e-6 / self.link_mbps
                delay_s = 0.002 + max(self.node_delays_s[source], self.node_delays_s[destination])
                heapq.heappush(deliveries, (free_times[source] + delay_s, source, destination, bytes(payload)))
            while deliveries and deliveries[0][0] <= time.monotonic():
                _, source, destination, payload = heapq.heappop(deliveries)
                self.packet_counts[source * node_count + destination] += 1
                self.sockets[source].sendto(payload, (self.ips[destination], self.mesh_port))


class Node:
    def __init__(self, mesh, index, settings):
        self.mesh, self.index, self.process = mesh, index, None
        self.binary = mesh.binary
        self.directory = mesh.directory / f"node-{index}"
        self.data_directory, self.config_path = self.directory / "data", self.directory / "kvmesh.toml"
        self.address = f"{mesh.relay.ips[index]}:{mesh.http_port}"
        self.url = f"http://{self.address}"
        self.settings = {
            "data_directory": str(self.data_directory),
            "cache.budget_bytes": 40_000_000,
            "http.listen_address": self.address,
            "mesh.listen_address": f"{mesh.relay.ips[index]}:{mesh.relay.mesh_port}",
            "lab.relay_port": mesh.relay.port,
            "lab.trace_file": str(self.directory / "trace.jsonl"),
            "lab.stand_in.prefill_tokens_per_s": 250,
            "lab.stand_in.decode_time_s": 0.02,
        } | settings
        self.settings = {key: value for key, value in self.settings.items() if value is not None}
        self.directory.mkdir()
        self.write_config()

    def write_config(self):
        self.config_path.write_text("".join(f"{key} = {json.dumps(value)}\n" for key, value in self.settings.items()))

    def start_process(self):
        command = [
            self.binary,
            "serve",
            "--config",
            self.config_path,
            "--json",
            "--log-level",
            os.environ.get("KVMESH_LOG", "info"),
        ]
        with (self.directory / "kvmesh.log").open("ab") as log:
            self.process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log, start_new_session=True)
        line = self.process.stdout.readline() if select.select([self.process.stdout], [], [], 90)[0] else b""
        if b'"url"' not in line:
            raise ChildProcessError(f"node {self.index} printed {line!r} instead of its url")

    def stop_process(self, signal_number=signal.SIGKILL):
        self.process.send_signal(signal_number)
        status = self.process.wait(90)
        self.process.stdout.close()
        return status

    def erase_disk(self):
        """Delete all data except the identity."""
        for path in self.data_directory.iterdir():
            if path.is_dir() and path.name != "identity":
                shutil.rmtree(path)

    def save_card(self):
        """Copy the data directory of the stopped node."""
        shutil.copytree(self.data_directory, self.directory / "backup")

    def restore_card(self):
        shutil.rmtree(self.data_directory)
        shutil.copytree(self.directory / "backup", self.data_directory)

    def request_template(self, model, texts):
        """Return (status, key of the inserted text in texts, is_template_current, duration in s)."""
        exchange = self.send_chat(model)
        keys = [
            key
            for key, text in texts.items()
            if compute_answer(text, exchange["messages"], 3)[0] == exchange["text"].strip()
        ]
        is_current = (exchange["final_event"] or {}).get("kvmesh", {}).get("is_template_current")
        return exchange["status"], next(iter(keys), None), is_current, round(exchange["end"] - exchange["start"], 1)

    def get_json(self, path, timeout_s=5):
        with (
            contextlib.suppress(OSError, http.client.HTTPException, ValueError),
            contextlib.closing(http.client.HTTPConnection(self.address, timeout=timeout_s)) as connection,
        ):
            connection.request("GET", path)
            return json.loads(connection.getresponse().read())

    def list_models(self):
        return [model["id"] for model in self.get_json("/v1/models")["data"]]

    def read_trace(self):
        return [
            json.loads(line) for line in (self.directory / "trace.jsonl").read_text().splitlines() if line.endswith("}")
        ]

    def run_local_command(self, *arguments):
        return self.mesh.run_command(*arguments, "--config", self.config_path, binary=self.binary)

    def send_chat(
        self,
        model,
        messages=None,
        max_tokens=3,
        api="openai",
        is_streamed=False,
        marked_bytes=0,
        disconnect_delay_s=None,
    ):
        """Return the request, the raw response and the parsed response as one dictionary."""
        messages = list(messages or [{"role": "user", "content": "Hello"}])
        request = {"model": model, "messages": messages, "stream": is_streamed}
        if api == "openai":
            request |= {"max_tokens": max_tokens, "stream_options": {"include_usage": True}}
        else:
            request["options"] = {"num_predict": max_tokens}
        exchange = dict(
            node=self.index,
            model=model,
            messages=messages,
            max_tokens=max_tokens,
            api=api,
            is_streamed=is_streamed,
            marked_bytes=marked_bytes,
            is_disconnected=disconnect_delay_s is not None,
            start=time.time(),
            status=0,
            transport_error=None,
            error=None,
            text="",
            final_event=None,
            ttft_s=None,
        )
        body = b""
        try:
            with contextlib.closing(http.client.HTTPConnection(self.address, timeout=300)) as connection:
                headers = {"Kvmesh-Shared-Prefix-Bytes": str(marked_bytes)} if marked_bytes else {}
                connection.request(
                    "POST", "/v1/chat/completions" if api == "openai" else "/api/chat", json.dumps(request), headers
                )
                if disconnect_delay_s is not None:
                    time.sleep(disconnect_delay_s)
                else:
                    response = connection.getresponse()
                    exchange["status"] = response.status
                    while data := response.read1(65536):
                        body += data
                        if exchange["ttft_s"] is None and re.search(rb'"content":"[^"[]', body):
                            exchange["ttft_s"] = time.time() - exchange["start"]
        except (OSError, http.client.HTTPException) as error:
            exchange["transport_error"] = repr(error)
        exchange["end"] = time.time()
        exchange["has_terminator"] = api == "ollama" or not is_streamed or body.rstrip().endswith(b"[DONE]")
        for line in body.decode(errors="replace").split("\n"):
            with contextlib.suppress(ValueError):
                event = json.loads(line.removeprefix("data: "))
                choice = (event.get("choices") or [event])[0]
                exchange["text"] += (choice.get("message") or choice.get("delta") or {}).get("content") or ""
                exchange["error"] = event.get("error") or exchange["error"]
                if "kvmesh" in event:
                    exchange["final_event"] = event
        exchange["version"] = (exchange["final_event"] or {}).get("kvmesh", {}).get("template_version")
        return exchange


class Mesh:
    """A context manager for node_count enrolled nodes. With is_closed, a closure names them as the quorum set."""

    def __init__(self, node_count, get_settings=lambda index: {}, link_mbps=40, loss=0.0, is_closed=True):
        self.is_closed, self.commands = is_closed, []
        self.binary = Path(os.environ["KVMESH_BINARY_DIRECTORY"]).resolve() / "kvmesh"
        self.directory = Path(tempfile.mkdtemp(prefix="kvmesh-case-"))
        subnet = random.SystemRandom().randrange(1, 255)
        self.relay = Relay(
            [f"127.{141 + index // 250}.{subnet}.{index % 250 + 1}" for index in range(node_count + 8)], link_mbps, loss
        )
        self.http_port = find_free_port(self.relay.ips[0], socket.SOCK_STREAM)
        self.node_count, self.get_settings, self.nodes = node_count, get_settings, []

    def __enter__(self):
        try:
            self.require_success(self.run_command("init"))
            invitation = self.create_invitation("invitation")
            self.nodes = [Node(self, index, self.get_settings(index)) for index in range(self.node_count)]
            for node in self.nodes[:2]:
                self.enrol_node(node, invitation)
            with ThreadPoolExecutor(4) as pool:
                list(pool.map(lambda node: self.enrol_node(node, invitation), self.nodes[2:]))
            for node in self.nodes:
                wait_until(
                    lambda node=node: self.has_joined(node), f"node {node.index} has its members and neighbors", 400
                )
            if self.is_closed:
                self.require_success(self.run_change(self.nodes[0], "invite", "--close", invitation))
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for command in self.commands:
            command.kill()
            command.wait()
        for node in self.nodes:
            if node.process:
                node.process.kill()
                node.process.wait()
        self.relay.process.kill()
        self.relay.process.join()
        if not os.environ.get("KVMESH_KEEP_DIRECTORY"):
            shutil.rmtree(self.directory, ignore_errors=True)

    def has_joined(self, node):
        status = node.get_json("/status")
        if not status or status["membership"]["member_count"] != self.node_count:
            return False
        sharing_count = sum(other.settings.get("mesh.sharing", True) for other in self.nodes)
        expected_count = min(sharing_count - 1, node.settings.get("mesh.neighbor_count", 24) // 2)
        is_variant = any(key.endswith("_version") for key in node.settings)
        return is_variant or not node.settings.get("mesh.sharing", True) or len(status["neighbors"]) >= expected_count

    def create_invitation(self, name, join_indices=(0, 1)):
        options = [f"--join-address={self.relay.ips[index]}:{self.relay.mesh_port}" for index in join_indices]
        self.require_success(self.run_command("invite", self.directory / name, *options))
        return self.directory / name

    def add_node(self, invitation):
        node = Node(self, len(self.nodes), self.get_settings(len(self.nodes)))
        self.nodes.append(node)
        return self.enrol_node(node, invitation)

    def add_nodes(self, count, invitation_name="second-invitation", join_indices=(0, 1)):
        """Enrol count nodes with a new invitation. No operator change follows, so they are outside the quorum set."""
        invitation = self.create_invitation(invitation_name, join_indices)
        new_nodes = [self.add_node(invitation) for _ in range(count)]
        self.node_count += count
        for node in self.nodes:
            wait_until(lambda node=node: self.has_joined(node), f"node {node.index} has its members and neighbors")
        return new_nodes

    def add_addresses(self, count):
        """Add count addresses for nodes that do not use the relay."""
        subnet = self.relay.ips[0].split(".")[2]
        self.relay.ips += [f"127.{150 + index // 250}.{subnet}.{index % 250 + 1}" for index in range(count)]

    def copy_operator_key(self, directory_name):
        """Return the key_name of a second computer, which has only the operator's key."""
        (self.directory / directory_name).mkdir()
        shutil.copy(self.directory / "operator.key", self.directory / directory_name)
        return f"{directory_name}/operator.key"

    def list_quorum_sets(self, node):
        sets = self.require_success(self.run_command("quorum", "show", "--url", node.url))["sets"]
        return [sorted(member["label"] or "revoked" for member in quorum_set["members"]) for quorum_set in sets]

    def start_change(self, node, *arguments, key_name="operator.key", url=None):
        """Like run_change, but return the running process."""
        environment = {"HOME": str(self.directory), "KVMESH_OPERATOR_KEY": str(self.directory / key_name)}
        command = [self.binary, *map(str, arguments), "--yes", "--url", url or node.url]
        pipes = dict(stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        self.commands.append(subprocess.Popen(command, env=environment, text=True, **pipes))
        return self.commands[-1]

    def enrol_node(self, node, invitation):
        self.require_success(
            node.run_local_command("join", invitation, "--label", f"flat{node.index}", "--keep-invitation")
        )
        node.start_process()
        node.id = wait_until(lambda: node.get_json("/status"), "the node reports its status")["membership"]["id"]
        return node

    def run_command(self, *arguments, key_name="operator.key", binary=None):
        environment = {"HOME": str(self.directory), "KVMESH_OPERATOR_KEY": str(self.directory / key_name)}
        arguments, start = [*map(str, arguments), "--json"], time.time()
        result = subprocess.run(
            [binary or self.binary, *arguments],
            env=environment,
            capture_output=True,
            text=True,
            stdin=subprocess.DEVNULL,
        )
        try:
            output = json.loads(result.stdout)
        except ValueError:
            output = None
        return dict(
            arguments=arguments,
            start=start,
            end=time.time(),
            status=result.returncode,
            output=output,
            line_count=result.stdout.count("\n"),
            stderr=result.stderr[-1500:],
        )

    def run_change(self, node, *arguments, **options):
        return self.run_command(*arguments, "--yes", "--url", node.url, **options)

    def write_text(self, text):
        with tempfile.NamedTemporaryFile(
            "w", encoding="utf-8", dir=self.directory, suffix=".txt", delete=False
        ) as file:
            file.write(text)
        return file.name

    def publish_template(self, node, name, text, *options):
        return self.require_success(
            self.run_change(node, "template", "publish", self.write_text(text), "--name", name, *options)
        )

    def name_template(self, node, title, text):
        return self.require_success(self.run_change(node, "template", "name", self.write_text(text), "--name", title))[
            "name"
        ]

    @staticmethod
    def require_success(result):
        if result["status"]:
            raise ChildProcessError(f"the command failed: {result}")
        return result["output"]


def run_script(run_scenario, **defaults):
    """Exit with 1 if run_scenario(options) reports a violation, with 0 if not, and with 2 if it raises."""
    parser = argparse.ArgumentParser(description=sys.modules["__main__"].__doc__)
    parser.add_argument("--control", action="store_true", help="omit the trigger")
    for name, value in defaults.items():
        parser.add_argument("--" + name.replace("_", "-"), type=type(value), default=value)
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        has_violation, description = run_scenario(options)
    except Exception as error:
        traceback.print_exc()
        print(f"INVALID: {error}")
        sys.exit(2)
    print(f"{'BUG' if has_violation else 'HELD'}: {description}")
    sys.exit(int(has_violation))
