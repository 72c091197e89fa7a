"""The workloads of the size, power cut and edit targets. Each box has 1 GB, and the skewed load of `default-cache`."""

from pathlib import Path

from bench.workloads.generator import MEAN_PROMPTS_PER_HOUR, PEAK_PROMPTS_PER_HOUR, Workload
from bench.workloads.households import build_households
from bench.workloads.reference import DAY_S, write_workloads
from bench.workloads.variants import build_faults_default_cache, iter_measured_prompts

# The rates of generator.py are those of this many boxes.
REFERENCE_NODE_COUNT = 600
HOUR_S = 3600
# The load of each hour of a day from 05:00, relative to the mean. The peak is from 07:00 to 08:00.
HOURLY_LOADS = [0.3, 1.5, 3, 2, 1, 0.8, 0.8, 1.2, 1, 0.8, 0.8, 1, 1.5, 2, 2, 1.6, 1.2, 0.7, 0.3, *[0.1] * 5]


def build_scaled_peak(name: str, seed: int, topology: str, node_count: int, duration_s: int) -> Workload:
    scale = node_count / REFERENCE_NODE_COUNT
    workload = Workload(
        name,
        seed,
        topology,
        node_count=node_count,
        flash_mb=1000,
        duration_s=duration_s,
        history_prompts_per_hour=scale * MEAN_PROMPTS_PER_HOUR,
    )
    workload.add_traffic(scale * PEAK_PROMPTS_PER_HOUR)
    return workload


def build_large_mesh(seed: int, topology: str) -> Workload:
    """1,200 boxes at 9,000 prompts an hour."""
    return build_scaled_peak("large-mesh", seed, topology, 1200, 900)


def build_large_site(seed: int, topology: str) -> Workload:
    """5,000 boxes for ten minutes at 37,500 prompts an hour."""
    return build_scaled_peak("large-site", seed, topology, 5000, 600)


def build_large_site_faults(seed: int, topology: str) -> Workload:
    """A fifth of the boxes of `large-site` fail within a minute of the peak, and half of those return.

    Three in four are killed, and the others lose power. The prompts that follow have the tag `degraded`.
    """
    failure_s, return_s, window_s = 120, 360, 60
    workload = build_scaled_peak("large-site-faults", seed, topology, 5000, 600)
    for _, prompt in iter_measured_prompts(workload):
        if prompt["at_s"] >= failure_s:
            prompt["tag"] = "degraded"
    rng = workload.rng
    for node in rng.sample(range(workload.node_count), workload.node_count // 5):
        workload.add_fault(failure_s + rng.uniform(0, window_s), rng.choice(["kill"] * 3 + ["power_off"]), [node])
        if rng.random() < 0.5:
            workload.add_fault(return_s + rng.uniform(0, window_s), "start", [node])
    return workload


def build_power_cut(seed: int, topology: str) -> Workload:
    """All boxes lose power for a minute of the peak. They boot within 30 s, but 5 % stay off.

    The prompts of the two minutes after the power returns have the tag `recovery`.
    """
    cut_s, return_s, boot_window_s, recovery_s = 60, 120, 30, 120
    workload = build_scaled_peak("power-cut", seed, topology, REFERENCE_NODE_COUNT, 600)
    for _, prompt in iter_measured_prompts(workload):
        if return_s <= prompt["at_s"] < return_s + recovery_s:
            prompt["tag"] = "recovery"
    nodes = list(range(workload.node_count))
    workload.add_fault(cut_s, "power_off", nodes)
    for node in workload.rng.sample(nodes, len(nodes) * 95 // 100):
        workload.add_fault(return_s + workload.rng.uniform(0, boot_window_s), "start", [node])
    return workload


def build_day_of_edits(seed: int, topology: str) -> Workload:
    """A day in which the operator edits the house instructions four times, and 24 templates are new.

    A new template takes a random rank among the 40 most popular. The operator publishes every
    third one. The prompts of the ten minutes after an edit that use its text have the tag `after-edit`.
    """
    workload = Workload("day-of-edits", seed, topology, flash_mb=1000, duration_s=DAY_S)
    rng = workload.rng
    arrival_times_s = sorted(rng.uniform(0, 18 * HOUR_S) for _ in range(24))
    max_load, at_s = max(HOURLY_LOADS), 0.0
    while (at_s := at_s + rng.expovariate(max_load * MEAN_PROMPTS_PER_HOUR / HOUR_S)) < DAY_S:
        while arrival_times_s and arrival_times_s[0] <= at_s:
            add_new_template(workload, arrival_times_s.pop(0))
        if rng.random() < HOURLY_LOADS[int(at_s // HOUR_S)] / max_load:
            workload.add_typical_prompt(at_s)
    # One edit falls into the morning peak.
    edit_times_s = sorted([rng.uniform(2, 3) * HOUR_S, *(rng.uniform(4, 17) * HOUR_S for _ in range(3))])
    prompts = [item for item in iter_measured_prompts(workload) if item[1]["instructions"][:1] == ["house"]]
    text_id = "house"
    for index, edit_s in enumerate(edit_times_s, start=2):
        text_id = workload.add_text(f"house-v{index}", 1200, base=text_id, base_tokens=rng.randrange(100, 1150))
        workload.add_publish(edit_s, "house", [text_id])
        for start_s, prompt in prompts:
            if start_s > edit_s:
                prompt["instructions"] = [text_id, *prompt["instructions"][1:]]
            if edit_s < start_s < edit_s + 600:
                prompt["tag"] = "after-edit"
    return workload


def add_new_template(workload: Workload, at_s: float) -> None:
    index = len(workload.templates)
    text_id = workload.add_text(f"template-{index}", workload.sample_length(750, 0.5, 200, 2400))
    is_published = index % 3 == 0
    instructions = ["house", text_id] if index % 2 and not is_published else [text_id]
    workload.templates.insert(workload.rng.randrange(40), instructions)
    workload.template_weights.append(1 / len(workload.templates))
    if is_published:
        workload.add_publish(at_s, text_id, instructions)


TARGET_BUILDERS = [build_large_mesh, build_large_site, build_large_site_faults, build_power_cut, build_day_of_edits]


def write_target_workloads(output_directory: Path, seed: int) -> list[Path]:
    """Write each workload in the topology of its target, and return the paths."""
    builders = [build_faults_default_cache, build_large_mesh, build_power_cut, build_day_of_edits, build_households]
    paths = write_workloads(output_directory, seed, builders, ["building"])
    return paths + write_workloads(output_directory, seed, [build_large_site, build_large_site_faults], ["estate"])
