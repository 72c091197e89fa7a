"""Workloads that push one property of `default-cache` until the wait grows. journal/limits.md has their results."""

from collections.abc import Callable
from functools import partial
from typing import Any

from bench.workloads.generator import PEAK_PROMPTS_PER_HOUR, Workload
from bench.workloads.targets import build_scaled_peak
from bench.workloads.variants import iter_measured_prompts


def build_peak(name: str, seed: int, topology: str, load_factor: int = 1, **population: Any) -> Workload:
    workload = Workload(name, seed, topology, flash_mb=1000, **population)
    workload.add_traffic(load_factor * PEAK_PROMPTS_PER_HOUR)
    return workload


def build_links(name: str, seed: int, topology: str, **links: Any) -> Workload:
    workload = build_peak(name, seed, topology)
    workload.scenario.update(links)
    return workload


def build_failures(name: str, seed: int, topology: str, percent: int) -> Workload:
    """Boxes lose power, and with it their radios, in the first minute of the peak."""
    workload = build_peak(name, seed, topology)
    for node in workload.rng.sample(range(workload.node_count), workload.node_count * percent // 100):
        workload.add_fault(workload.rng.uniform(0, 60), "power_off", [node])
    return workload


def build_wipes(name: str, seed: int, topology: str, percent: int) -> Workload:
    """Boxes restart with empty caches in the first minute of the peak."""
    workload = build_peak(name, seed, topology)
    for node in workload.rng.sample(range(workload.node_count), workload.node_count * percent // 100):
        kill_s = workload.rng.uniform(0, 50)
        for delay_s, action in [(0, "kill"), (1, "wipe"), (10, "start")]:
            workload.add_fault(kill_s + delay_s, action, [node])
    return workload


def build_edits(name: str, seed: int, topology: str, interval_s: int) -> Workload:
    """The operator replaces all of the house text again and again during the peak."""
    workload = build_peak(name, seed, topology)
    for start_s, prompt in iter_measured_prompts(workload):
        if prompt["instructions"][:1] == ["house"]:
            prompt["instructions"] = [f"house-edit-{int(start_s // interval_s)}", *prompt["instructions"][1:]]
    for index in range(workload.duration_s // interval_s):
        workload.add_publish(index * interval_s, "house", [workload.add_text(f"house-edit-{index}", 1200)])
    return workload


def build_new_library(name: str, seed: int, topology: str) -> Workload:
    """At the start of the peak, every template but the house text is replaced with one that no box has seen."""
    workload = Workload(name, seed, topology, flash_mb=1000)
    for index, instructions in enumerate(workload.templates):
        text_id = workload.add_text(f"new-template-{index}", workload.sample_length(750, 0.5, 200, 2400))
        workload.templates[index] = [*instructions[:-1], text_id]
    workload.add_traffic(PEAK_PROMPTS_PER_HOUR)
    return workload


def sweep_parameter(
    prefix: str, builder: Callable[..., Workload], parameter: str, values: list[Any], **constants: Any
) -> dict[str, Callable[[int, str], Workload]]:
    builders = {f"{prefix}-{value}": {parameter: value, **constants} for value in values}
    return {name: partial(builder, name, **arguments) for name, arguments in builders.items()}


LIMIT_BUILDERS: dict[str, Callable[[int, str], Workload]] = {
    **sweep_parameter("load", build_peak, "load_factor", [4, 16, 32, 64], duration_s=600),
    **sweep_parameter("library", build_peak, "template_count", [400, 1000, 5000]),
    **sweep_parameter("history", build_peak, "history_per_node", [0, 2]),
    **sweep_parameter("boxes", build_scaled_peak, "node_count", [2400], duration_s=600),
    **sweep_parameter("loss", build_links, "loss", [0.1, 0.25]),
    "slow-links": partial(build_links, "slow-links", link_mbps=[0.5, 2]),
    **sweep_parameter("failures", build_failures, "percent", [50, 80]),
    **sweep_parameter("wipes", build_wipes, "percent", [20, 90]),
    **sweep_parameter("edits", build_edits, "interval_s", [300, 60]),
    "new-library": partial(build_new_library, "new-library"),
}
