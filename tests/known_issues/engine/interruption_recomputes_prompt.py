#!/usr/bin/env python3
"""G15: with 112 KiB of state per token, each interruption discards most of a prompt, and short prompts wait for its recomputation.

The generated model has the attention shape of Qwen3-0.6B's cache: 28 layers, 8 KV heads, 128 channels.
A 10-token prompt arrives 1 s after each previous one, while a prompt of 2,400 tokens is answered.
`--control` uses one KV head: the same arithmetic, and an eighth of the state.
"""

import os
import random
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

from engine_harness import Box, run_script, write_generated_model

PROMPT_TOKENS = 2400
TIMEOUT_S = 90
# Five batches of 128 tokens. journal/bug-H12 states a wait of about two.
MAX_WAIT_SHARE = 5 * 128 / PROMPT_TOKENS


def write_llama_model(path, kv_head_count):
    layer = {"attn_norm": (32,), "ffn_norm": (32,), "attn_q": (32, 1024), "attn_output": (1024, 32)}
    layer |= dict.fromkeys(["attn_k", "attn_v"], (32, 128 * kv_head_count))
    layer |= dict.fromkeys(["ffn_gate", "ffn_up", "ffn_down"], (32, 32))
    shapes = {"token_embd.weight": (32, 260), "output_norm.weight": (32,)}
    shapes |= {f"blk.{index}.{name}.weight": shape for index in range(28) for name, shape in layer.items()}
    parameters = {"context_length": 4096, "embedding_length": 32, "feed_forward_length": 32, "block_count": 28}
    parameters |= {
        "attention.head_count": 8,
        "attention.head_count_kv": kv_head_count,
        "attention.layer_norm_rms_epsilon": 1e-5,
    }
    parameters |= dict.fromkeys(["attention.key_length", "attention.value_length", "rope.dimension_count"], 128)
    write_generated_model(path, "llama", parameters, shapes)


def create_request(token_count, max_tokens, seed):
    prompt = "".join(random.Random(seed).choices("abcdefg hij", k=token_count))
    return {
        "prompt": prompt,
        "max_tokens": max_tokens,
        "stream": True,
        "logit_bias": {str(token): -100 for token in range(94, 260)},
    }


def check_promise(is_control):
    with tempfile.TemporaryDirectory() as directory:
        settings = {"model.path": os.path.join(directory, "model.gguf")}
        write_llama_model(settings["model.path"], 1 if is_control else 8)
        body, waits_s = create_request(PROMPT_TOKENS, 20, 0), []
        with Box(settings) as box:
            expected = box.request_answer(body)
        assert expected["status"] == 200, expected
        with ThreadPoolExecutor() as executor, Box(settings) as box:
            future, deadline = executor.submit(box.request_answer, body), time.monotonic() + TIMEOUT_S
            while not future.done() and time.monotonic() < deadline:
                time.sleep(1)
                result = box.request_answer(create_request(10, 1, len(waits_s) + 1))
                assert result["status"] == 200, result
                waits_s.append(round(result["duration_s"], 1))
            is_complete = future.done()
            duration = f"{future.result()['duration_s']:.1f}" if is_complete else f"over {TIMEOUT_S}"
        return not is_complete or max(waits_s) > MAX_WAIT_SHARE * expected["first_output_s"], (
            f"the long request took {duration} s, and {expected['duration_s']:.1f} s alone; the short prompts waited {waits_s} s"
        )


run_script(check_promise)
