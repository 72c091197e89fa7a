"""Builds a workload from random templates, prompts and faults."""

import math
import random
from collections.abc import Iterator
from itertools import accumulate
from typing import Any

from bench.workloads.records import Record

MEAN_PROMPTS_PER_HOUR = 1_500
PEAK_PROMPTS_PER_HOUR = 4_500


class Workload:
    """A population of nodes and templates, and the events generated for it."""

    def __init__(
        self,
        name: str,
        seed: int,
        topology: str,
        *,
        node_count: int = 600,
        template_count: int = 200,
        flash_mb: int = 48,
        duration_s: int = 900,
        history_per_node: int = 8,
        history_prompts_per_hour: float = MEAN_PROMPTS_PER_HOUR,
    ) -> None:
        self.rng = random.Random(f"{name}-{seed}")
        self.node_count = node_count
        self.duration_s = duration_s
        self.scenario: Record = {
            "type": "scenario",
            "name": f"{name}-{topology}",
            "nodes": node_count,
            "topology": topology,
            "link_mbps": [2, 8],
            "loss": 0.02,
            "flash_mb": flash_mb,
            "duration_s": duration_s,
            "seed": seed,
        }
        self.texts: list[Record] = []
        self.events: list[Record] = []
        self.node_weights = [self.rng.lognormvariate(0, 0.7) for _ in range(node_count)]
        self.cumulative_node_weights = list(accumulate(self.node_weights))
        self.template_weights = [rank**-1.0 for rank in range(1, template_count + 1)]

        self.add_text("house", 1200)
        history_count = history_per_node * node_count
        history_start_s = -3600 * max(1, history_count / history_prompts_per_hour)
        self.add_publish(history_start_s, "house", ["house"])
        # Half of the templates extend the house instructions. None of them is published.
        self.templates: list[list[str]] = []
        for index in range(template_count):
            text_id = self.add_text(f"template-{index}", self.sample_length(750, 0.5, 200, 2400))
            self.templates.append(["house", text_id] if index % 2 else [text_id])
        for _ in range(history_count):
            self.add_typical_prompt(self.rng.uniform(history_start_s + 1, -1))

    def sample_length(self, median: int, sigma: float, minimum: int, maximum: int) -> int:
        length = round(self.rng.lognormvariate(math.log(median), sigma))
        return max(minimum, min(maximum, length))

    def add_text(self, text_id: str, token_count: int, **fields: Any) -> str:
        self.texts.append({"type": "text", "id": text_id, "tokens": token_count, **fields})
        return text_id

    def add_event(self, record_type: str, at_s: float, **fields: Any) -> None:
        self.events.append({"type": record_type, "at_s": round(at_s, 3), **fields})

    def add_publish(self, at_s: float, name: str, instructions: list[str]) -> None:
        self.add_event("publish", at_s, node=0, name=name, instructions=instructions)

    def add_prompt(self, at_s: float, node: int, instructions: list[str], tag: str, **fields: Any) -> None:
        self.add_event(
            "prompt",
            at_s,
            node=node,
            instructions=instructions,
            user_tokens=self.sample_length(18, 0.6, 3, 120),
            max_tokens=self.sample_length(24, 0.5, 4, 96),
            tag=tag,
            **fields,
        )

    def add_typical_prompt(self, at_s: float) -> None:
        node = self.rng.choices(range(self.node_count), cum_weights=self.cumulative_node_weights)[0]
        draw = self.rng.random()
        if draw < 0.55:
            instructions, tag = ["house"], "house"
        elif draw < 0.95:
            instructions = self.rng.choices(self.templates, self.template_weights)[0]
            tag = "template"
        else:
            instructions, tag = [], "plain"
        follow_up_s = at_s + self.rng.uniform(15, 60)
        if at_s >= 0 and follow_up_s < self.duration_s and self.rng.random() < 0.1:
            conversation = f"conversation-{len(self.events)}"
            self.add_prompt(at_s, node, instructions, tag, conversation=conversation)
            self.add_prompt(follow_up_s, node, instructions, "follow-up", conversation=conversation)
        else:
            self.add_prompt(at_s, node, instructions, tag)

    def add_traffic(self, prompts_per_hour: float) -> None:
        at_s = 0.0
        while (at_s := at_s + self.rng.expovariate(prompts_per_hour / 3600)) < self.duration_s:
            self.add_typical_prompt(at_s)

    def add_stampede(self, text_id: str, start_s: float, window_s: float, size: int, lead_s: float = 40) -> None:
        """One node requests a new template `lead_s` before `size` other nodes begin to."""
        self.add_text(text_id, 1200)
        first_node, *other_nodes = self.rng.sample(range(self.node_count), size + 1)
        self.add_prompt(start_s - lead_s, first_node, [text_id], "first-use")
        for node in other_nodes:
            self.add_prompt(start_s + self.rng.uniform(0, window_s), node, [text_id], text_id)

    def add_fault(self, at_s: float, action: str, nodes: list[int], **fields: Any) -> None:
        self.add_event("fault", at_s, action=action, nodes=sorted(nodes), **fields)

    def iter_records(self) -> Iterator[Record]:
        yield self.scenario
        yield from self.texts
        yield from sorted(self.events, key=lambda event: event["at_s"])
