"""Starts kvmesh processes with a real model, and sends them HTTP requests."""

import contextlib
import http.client
import json
import os
import resource
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback

BINARY = os.path.join(os.environ["KVMESH_BINARY_DIRECTORY"], "kvmesh")
MODEL = os.environ["KVMESH_MODEL"]
DEFAULT_MODEL = os.path.join(os.environ["KVMESH_MODEL_DIRECTORY"], "granite-4.0-350m-Q5_0.gguf")
HOST = "127.0.0.1"
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))

# Presents a cgroup memory limit to one process, in its own mount namespace. The limit is not enforced.
MEMORY_LIMIT_SCRIPT = """mount -t tmpfs none /sys/fs/cgroup && mkdir /sys/fs/cgroup/memory &&
echo $0 > /sys/fs/cgroup/memory.max && echo $0 > /sys/fs/cgroup/memory/memory.limit_in_bytes && exec "$@" """


class Box:
    """One `kvmesh serve` process. `settings` maps dotted configuration keys to values."""

    def __init__(self, settings=None, environment=None, memory_bytes=None):
        self.directory = tempfile.mkdtemp(prefix="kvmesh-engine-")
        self.data_directory = os.path.join(self.directory, "data")
        self.config_path = os.path.join(self.directory, "kvmesh.toml")
        self.log_path = os.path.join(self.directory, "log")
        self.environment, self.memory_bytes = environment or {}, memory_bytes
        self.settings = {
            "data_directory": self.data_directory,
            "model.path": MODEL,
            "model.name": "base",
            "model.thread_count": 1,
            "model.context_tokens": 4096,
            "http.listen_address": f"{HOST}:0",
            "mesh.listen_address": f"{HOST}:0",
            **(settings or {}),
        }
        self.process = None
        self.write_config()

    def write_config(self):
        with open(self.config_path, "w") as file:
            for key, value in self.settings.items():
                if value is not None:
                    file.write(f"{key} = {json.dumps(value)}\n")

    def start_server(self):
        self.write_config()
        command = [BINARY, "--json", "serve", "--config", self.config_path]
        if self.memory_bytes:
            command = ["unshare", "--mount", "sh", "-c", MEMORY_LIMIT_SCRIPT, str(self.memory_bytes), *command]
        with open(self.log_path, "a") as log:
            self.process = subprocess.Popen(
                command, stdout=subprocess.PIPE, stderr=log, env={**os.environ, **self.environment}
            )
        line = self.process.stdout.readline()
        if b'"url"' not in line:
            raise RuntimeError(f"serve printed {line!r}; log: {self.read_log()[-500:]}")
        self.url = json.loads(line)["url"]
        self.host, port = self.url.removeprefix("http://").rsplit(":", 1)
        self.port = int(port)
        return self

    def stop_server(self, signal_number=signal.SIGKILL):
        if self.process:
            if self.process.poll() is None:
                self.process.send_signal(signal_number)
            self.process.wait()
            self.process.stdout.close()

    def remove_box(self):
        self.stop_server()
        shutil.rmtree(self.directory, ignore_errors=True)

    def __enter__(self):
        try:
            return self.start_server()
        except BaseException:
            self.remove_box()
            raise

    def __exit__(self, *_):
        self.remove_box()

    def read_log(self):
        with open(self.log_path, errors="replace") as file:
            return file.read()

    def list_block_files(self):
        with contextlib.suppress(FileNotFoundError):
            return sorted(os.listdir(os.path.join(self.data_directory, "blocks")))
        return []

    def open_request(self, path, body, timeout_s=600, headers=None):
        connection = http.client.HTTPConnection(self.host, self.port, timeout=timeout_s)
        connection.request("GET" if body is None else "POST", path, body and json.dumps(body), headers or {})
        return connection

    def send_request(self, path, body=None, timeout_s=600, headers=None):
        """Returns the HTTP status and the JSON body, or 0 and the exception's text."""
        try:
            with contextlib.closing(self.open_request(path, body, timeout_s, headers)) as connection:
                response = connection.getresponse()
                return response.status, json.loads(response.read())
        except (OSError, http.client.HTTPException, ValueError) as error:
            return 0, {"error": repr(error)}

    def request_answer(self, body, timeout_s=600, headers=None, on_text=None):
        """Sends an OpenAI request, streamed or not, and disconnects after `timeout_s`."""
        path = "/v1/chat/completions" if "messages" in body else "/v1/completions"
        started_at = time.monotonic()
        result = {"status": 0, "text": "", "finish_reason": None, "first_output_s": None, "max_gap_s": 0}
        if body.get("stream"):
            body = {**body, "stream_options": {"include_usage": True}}
        try:
            with contextlib.closing(self.open_request(path, body, timeout_s, headers)) as connection:
                response = connection.getresponse()
                result["status"] = response.status
                if body.get("stream") and response.status == 200:
                    documents = (line[6:] if line.startswith(b"data: {") else b"{}" for line in response)
                else:
                    documents = [response.read()]
                last_output_at = None
                for document in map(json.loads, documents):
                    if time.monotonic() - started_at > timeout_s:
                        raise TimeoutError(f"no complete answer within {timeout_s} s")
                    result.update({key: document[key] for key in ("usage", "kvmesh", "error") if document.get(key)})
                    for choice in document.get("choices", []):
                        message = choice.get("message") or choice.get("delta") or {"content": choice.get("text")}
                        calls = [json.dumps(call["function"]) for call in message.get("tool_calls") or []]
                        text = (message.get("content") or "") + "".join(calls)
                        result["text"] += text
                        result["finish_reason"] = choice.get("finish_reason") or result["finish_reason"]
                        if text:
                            now = time.monotonic()
                            if last_output_at is None:
                                result["first_output_s"] = now - started_at
                            result["max_gap_s"] = max(result["max_gap_s"], now - (last_output_at or now))
                            last_output_at = now
                            if on_text:
                                on_text(text)
        except (OSError, http.client.HTTPException, ValueError) as error:
            result.update(status=0, error=repr(error))
        result["duration_s"] = time.monotonic() - started_at
        return result


def create_chat(text, system=None, **fields):
    messages = [{"role": "system", "content": system}] * (system is not None) + [{"role": "user", "content": text}]
    return {"messages": messages, **fields}


def find_free_port(kind=socket.SOCK_DGRAM):
    with socket.socket(socket.AF_INET, kind) as probe:
        probe.bind((HOST, 0))
        return probe.getsockname()[1]


def wait_until(check_condition, description, timeout_s=120, interval_s=0.1):
    deadline = time.monotonic() + timeout_s
    while not (result := check_condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout of {timeout_s} s while waiting until {description}")
        time.sleep(interval_s)
    return result


def run_script(check_promise):
    """`check_promise(is_control)` returns (is_violated, description). An exception makes the run invalid."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        is_violated, description = check_promise("--control" in sys.argv)
    except Exception as error:
        traceback.print_exc()
        print(f"INVALID: {error}")
        sys.exit(2)
    print(("BUG: " if is_violated else "OK: ") + description)
    sys.exit(int(is_violated))


class Building:
    """A context manager for enrolled boxes on loopback, whose invitation is closed. `settings_list` has one entry per box."""

    def __init__(self, settings_list):
        self.directory = tempfile.mkdtemp(prefix="kvmesh-engine-")
        self.boxes = [
            Box({"mesh.listen_address": f"{HOST}:{find_free_port()}", **settings}) for settings in settings_list
        ]

    def __enter__(self):
        try:
            self.require_success("init")
            invitation = os.path.join(self.directory, "invitation")
            self.require_success("invite", invitation, "--join-address", self.boxes[0].settings["mesh.listen_address"])
            for index, box in enumerate(self.boxes):
                self.require_success(
                    "join", invitation, "--label", f"flat{index}", "--keep-invitation", "--config", box.config_path
                )
                box.start_server()
            for box in self.boxes:
                wait_until(lambda: self.has_joined(box), "each box has its members and neighbors")
                box.id = box.send_request("/status")[1]["membership"]["id"]
            self.require_success("invite", "--close", invitation, "--yes", "--url", self.boxes[0].url)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for box in self.boxes:
            box.remove_box()
        shutil.rmtree(self.directory, ignore_errors=True)

    def has_joined(self, box):
        status = box.send_request("/status")[1]
        return (
            status["membership"]["member_count"] == len(self.boxes) and len(status["neighbors"]) == len(self.boxes) - 1
        )

    def run_command(self, *arguments, timeout_s=560, is_json=True):
        environment = {"HOME": self.directory, "KVMESH_OPERATOR_KEY": os.path.join(self.directory, "operator.key")}
        command = [BINARY, *arguments, *["--json"] * is_json]
        return subprocess.run(
            command, env=environment, capture_output=True, text=True, stdin=subprocess.DEVNULL, timeout=timeout_s
        )

    def require_success(self, *arguments):
        result = self.run_command(*arguments)
        if result.returncode:
            raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.stdout} {result.stderr}")
        return json.loads(result.stdout)

    def write_text(self, text):
        with tempfile.NamedTemporaryFile(
            "w", encoding="utf-8", dir=self.directory, suffix=".txt", delete=False
        ) as file:
            file.write(text)
        return file.name

    def list_publish_arguments(self, name, text, *options):
        return [
            "template",
            "publish",
            self.write_text(text),
            "--name",
            name,
            "--yes",
            "--url",
            self.boxes[0].url,
            *options,
        ]

    def publish_template(self, name, text, *options):
        return self.require_success(*self.list_publish_arguments(name, text, *options))
