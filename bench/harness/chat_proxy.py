"""Forwards an application's requests to a box, and records its chats with their answers."""

import json
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

import httpx

from bench.harness.applications import ANSWER_TIMEOUT_S

CHAT_PATHS = ("/api/chat", "/v1/chat/completions")
# Makes the answers of a client that sets a temperature comparable, and reports the computed tokens.
ADDED_FIELDS = {"seed": 1, "stream_options": {"include_usage": True}}


@dataclass
class Answer:
    text: str = ""
    # Each has "name" and "arguments".
    calls: list[dict[str, Any]] = field(default_factory=list)
    error: Any = None
    # By time.monotonic(), of the first text, complete call or error.
    output_time: float | None = field(default=None, compare=False)
    is_finished: bool = field(default=False, compare=False)
    # The response's object "kvmesh".
    sources: dict[str, Any] = field(default_factory=dict, compare=False)

    def add_line(self, line: str) -> None:
        """Read one line of either API's response."""
        if not (line := line.removeprefix("data: ")).startswith("{"):
            return
        part = json.loads(line)
        choice = (part.get("choices") or [part])[0]
        message = choice.get("delta") or choice.get("message") or {}
        if "error" in part:
            self.error = part["error"]["message"] if isinstance(part["error"], dict) else part["error"]
        else:
            self.text += message.get("content") or ""
        self.calls += [call["function"] for call in message.get("tool_calls") or []]
        self.sources |= part.get("kvmesh", {})
        if self.output_time is None and (self.text or self.calls or self.error):
            self.output_time = time.monotonic()


@dataclass
class Exchange:
    path: str
    body: dict[str, Any]
    answer: Answer = field(default_factory=Answer)


def request_answer(url: str, body: dict[str, Any]) -> Answer:
    answer = Answer()
    for line in httpx.post(url, json=body, timeout=None).iter_lines():
        answer.add_line(line)
    return answer


class ChatProxy(ThreadingHTTPServer):
    def __init__(self, box_url: str) -> None:
        super().__init__(("127.0.0.1", 0), ProxyHandler)
        self.url, self.box_url = f"http://127.0.0.1:{self.server_port}", box_url
        # Only chats with tools.
        self.exchanges: list[Exchange] = []
        # Closes a chat's connections once the box has accepted it.
        self.cancels_chats = False


class ProxyHandler(BaseHTTPRequestHandler):
    server: ChatProxy

    def forward_request(self) -> None:
        content, answer = self.rfile.read(int(self.headers.get("Content-Length", 0))), Answer()
        is_chat = self.path in CHAT_PATHS
        if is_chat and (body := json.loads(content) | ADDED_FIELDS).get("tools"):
            self.server.exchanges.append(Exchange(self.path, body, answer))
            content = json.dumps(body).encode()
        is_cancelled = is_chat and self.server.cancels_chats
        url, timeout_s = self.server.box_url + self.path, 1 if is_cancelled else ANSWER_TIMEOUT_S
        with (
            suppress(httpx.ReadTimeout, ConnectionError),
            httpx.stream(self.command, url, content=content, timeout=timeout_s) as response,
        ):
            self.send_response(400 if is_cancelled else response.status_code)
            self.send_header("Content-Type", response.headers["Content-Type"])
            self.end_headers()
            for line in [] if is_cancelled else response.iter_lines():
                if is_chat:
                    answer.add_line(line)
                self.wfile.write(f"{line}\n".encode())
        answer.is_finished = True

    do_GET = do_POST = forward_request

    def log_message(self, *_: Any) -> None:
        pass


@contextmanager
def run_proxy(box_url: str) -> Iterator[ChatProxy]:
    with ChatProxy(box_url) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        try:
            yield proxy
        finally:
            proxy.shutdown()
