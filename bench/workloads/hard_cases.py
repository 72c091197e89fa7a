"""Workloads whose slowest prompts are far from their limit. journal/hard-cases.md has their results."""

from bench.workloads.generator import MEAN_PROMPTS_PER_HOUR, PEAK_PROMPTS_PER_HOUR, Workload
from bench.workloads.variants import iter_measured_prompts


def build_edit_and_republish(seed: int, topology: str) -> Workload:
    """The operator edits the house text, and republishes the 140 templates that extend it within four minutes."""
    edit_s, window_s = 120, 240
    workload = Workload("edit-and-republish", seed, topology, template_count=280, flash_mb=1000)
    workload.add_traffic(PEAK_PROMPTS_PER_HOUR)
    history_start_s = workload.events[0]["at_s"]
    edited_id = workload.add_text("house-v2", 1240, base="house", base_tokens=300)
    for start_s, prompt in iter_measured_prompts(workload):
        if start_s >= edit_s and prompt["instructions"][:1] == ["house"]:
            prompt["instructions"] = [edited_id, *prompt["instructions"][1:]]
    workload.add_publish(edit_s, "house", [edited_id])
    text_ids = [instructions[1] for instructions in workload.templates if len(instructions) > 1]
    workload.rng.shuffle(text_ids)
    for index, text_id in enumerate(text_ids, start=1):
        workload.add_publish(history_start_s + 30 * index, text_id, ["house", text_id])
        workload.add_publish(edit_s + window_s * index / len(text_ids), text_id, [edited_id, text_id])
    return workload


def build_rolling_failures(seed: int, topology: str) -> Workload:
    """1,000 boxes with 32 MB at 15,000 prompts an hour. A fifth fail in turn, each for one to three minutes."""
    workload = Workload(
        "rolling-failures", seed, topology, node_count=1000, flash_mb=32, duration_s=600, history_per_node=6
    )
    workload.add_traffic(15_000)
    rng = workload.rng
    for node in rng.sample(range(workload.node_count), workload.node_count // 5):
        failure_s = rng.uniform(0, 420)
        workload.add_fault(failure_s, rng.choice(["kill", "power_off"]), [node])
        workload.add_fault(failure_s + rng.uniform(60, 180), "start", [node])
    return workload


def build_newcomers(seed: int, topology: str) -> Workload:
    """600 boxes with 250 MB. A tenth start with empty caches, and interference slows another tenth at a time."""
    group_size, interference_s = 60, 180
    workload = Workload("newcomers", seed, topology, flash_mb=250)
    workload.add_traffic(PEAK_PROMPTS_PER_HOUR)
    rng = workload.rng
    newcomers = rng.sample(range(1, workload.node_count), group_size)
    workload.add_fault(0, "power_off", newcomers)
    workload.add_fault(1, "wipe", newcomers)
    for node in newcomers:
        workload.add_fault(rng.uniform(10, 600), "start", [node])
    for start_s in range(0, workload.duration_s - interference_s, interference_s):
        first_node = rng.randrange(workload.node_count - group_size)
        nodes = list(range(first_node, first_node + group_size))
        workload.add_fault(start_s + 1, "degrade", nodes, mbps=1, loss=0.1)
        workload.add_fault(start_s + interference_s, "degrade", nodes, mbps=5, loss=0.02)
    return workload


def build_staged_power_return(seed: int, topology: str) -> Workload:
    """All boxes lose power. A contiguous third returns after a minute, and the others a minute later.

    The prompts of the three minutes after the first return have the tag `recovery`.
    """
    cut_s, first_return_s, second_return_s, boot_window_s, recovery_s = 60, 120, 180, 30, 180
    workload = Workload("staged-power-return", seed, topology, flash_mb=1000, duration_s=600)
    workload.add_traffic(PEAK_PROMPTS_PER_HOUR)
    for _, prompt in iter_measured_prompts(workload):
        if first_return_s <= prompt["at_s"] < first_return_s + recovery_s:
            prompt["tag"] = "recovery"
    nodes = list(range(workload.node_count))
    workload.add_fault(cut_s, "power_off", nodes)
    first_feeder = workload.rng.randrange(3)
    for node in nodes:
        return_s = first_return_s if 3 * node // len(nodes) == first_feeder else second_return_s
        workload.add_fault(return_s + workload.rng.uniform(0, boot_window_s), "start", [node])
    return workload


def build_library_import(seed: int, topology: str) -> Workload:
    """The operator imports 400 templates of about 1,500 tokens through eight boxes, with a command every 3 s.

    The commands wait for their slots, which takes about four hours. Residents use the house text meanwhile.
    """
    workload = Workload(
        "library-import", seed, topology, template_count=0, flash_mb=1000, duration_s=14_400, history_per_node=0
    )
    rng = workload.rng
    publishers = rng.sample(range(workload.node_count), 8)
    for index in range(400):
        text_id = workload.add_text(f"library-{index}", rng.randint(600, 2400))
        workload.add_event("publish", 3 * index, node=rng.choice(publishers), name=text_id, instructions=[text_id])
    for _ in range(round(MEAN_PROMPTS_PER_HOUR * workload.duration_s / 3600)):
        workload.add_prompt(rng.uniform(0, workload.duration_s), rng.randrange(workload.node_count), ["house"], "house")
    return workload


HARD_CASE_BUILDERS = [
    build_library_import,
    build_edit_and_republish,
    build_rolling_failures,
    build_newcomers,
    build_staged_power_return,
]
