"""Sends a chat through either API, streamed or not, and parses the response strictly."""

import http.client
import json
import time
from contextlib import closing
from typing import Any

from bench.audit.record import Exchange, Messages
from bench.harness.lab_mesh import TIMEOUT_S


def send_request(
    url: str, model: str, messages: Messages, marked_bytes: int, disconnect_delay_s: float | None, exchange: Exchange
) -> None:
    """Store the result in exchange."""
    request: dict[str, Any] = {"model": model, "messages": messages, "stream": exchange.is_streamed}
    exchange.model = model
    if exchange.tools:
        request["tools"] = exchange.tools
    if exchange.api == "openai":
        path = "/v1/chat/completions"
        request |= {"max_tokens": exchange.max_tokens, "stream_options": {"include_usage": True}}
    else:
        path = "/api/chat"
        request["options"] = {"num_predict": exchange.max_tokens}
    headers = {"Kvmesh-Shared-Prefix-Bytes": str(marked_bytes)} if marked_bytes else {}
    exchange.started_at, body = time.time(), b""
    try:
        with closing(http.client.HTTPConnection(url.removeprefix("http://"), timeout=TIMEOUT_S)) as connection:
            connection.request("POST", path, json.dumps(request), headers)
            if disconnect_delay_s is not None:
                exchange.is_disconnected = True
                time.sleep(disconnect_delay_s)
                return
            response = connection.getresponse()
            if response.status != http.HTTPStatus.OK:
                raise ValueError(f"status {response.status}: {response.read()!r}")
            # Unlike readline, read1 raises if a chunked body is truncated.
            while chunk := response.read1():
                body += chunk
            if response.length:
                raise http.client.IncompleteRead(body)
    except (OSError, ValueError, http.client.HTTPException) as error:
        exchange.error = repr(error)
    finally:
        exchange.ended_at = time.time()
    exchange.response_body = body.decode(errors="replace")
    parse_response(exchange)


def parse_response(exchange: Exchange) -> None:
    """Set the text, the usage and the errors of exchange from its response_body."""
    exchange.text, exchange.usage = "", {}
    body = exchange.response_body
    # The Ollama client splits lines as splitlines does.
    lines = body[: body.rfind("\n") + 1].splitlines() if exchange.is_streamed else [body]
    try:
        if exchange.api == "openai" and exchange.is_streamed:
            lines = [line.removeprefix("data: ") for line in lines if line and not line.startswith(":")]
            if lines[-1:] == ["[DONE]"]:
                lines.pop()
            elif not exchange.error and not any(line.startswith('{"error":') for line in lines[-1:]):
                raise ValueError("the stream ended without [DONE]")
        for line in lines:
            if exchange.usage:
                raise ValueError("an event follows the final one")
            event = json.loads(line)
            if "error" in event:
                # It fails the check "answered" unless the box was stopped.
                exchange.error = exchange.error or f"error event: {event['error']}"
                return
            (apply_openai_event if exchange.api == "openai" else apply_ollama_event)(event, exchange)
        # The official clients report a stream that ends cleanly as a success.
        if not exchange.usage:
            raise ValueError("the response ended without its final event")
    except (KeyError, ValueError) as error:
        if not exchange.error:
            exchange.framing_error = repr(error)


def apply_openai_event(event: dict[str, Any], exchange: Exchange) -> None:
    for choice in event["choices"]:
        exchange.text += choice["delta" if exchange.is_streamed else "message"].get("content") or ""
    if usage := event.get("usage"):
        exchange.usage = {"prompt_tokens": usage["prompt_tokens"], **usage["prompt_tokens_details"], **event["kvmesh"]}


def apply_ollama_event(event: dict[str, Any], exchange: Exchange) -> None:
    if event["message"]["role"] != "assistant":
        raise ValueError(f"unexpected role in {event}")
    exchange.text += event["message"]["content"]
    if event["done"]:
        exchange.usage = {"prompt_tokens": event["prompt_eval_count"], **event["kvmesh"]}
