"""Variants of the peak: many mesh-wide records, other libraries and higher loads. They are not reference workloads."""

from collections.abc import Iterator

from bench.workloads.generator import MEAN_PROMPTS_PER_HOUR, PEAK_PROMPTS_PER_HOUR, Workload
from bench.workloads.records import Record
from bench.workloads.reference import build_default_cache, build_faults

ROLLOUT_SIZE_MB = 20
# A radio of `building` hears 26 downloads of 24.7 s each, in 10 % of the airtime.
ROLLOUT_ROOFLINE_S = 6430
ROLLOUT_DURATION_S = 15_000


def iter_measured_prompts(workload: Workload) -> Iterator[tuple[float, Record]]:
    """Yields each measured prompt after the start time of its conversation, which fixes its instructions."""
    conversation_starts_s: dict[str, float] = {}
    for event in workload.events:
        start_s = event["at_s"]
        if "conversation" in event:
            start_s = conversation_starts_s.setdefault(event["conversation"], start_s)
        if event["type"] == "prompt" and start_s >= 0:
            yield start_s, event


def build_publication_burst(seed: int, topology: str) -> Workload:
    """The operator publishes 60 of the templates, 2 s apart, during the peak."""
    workload = Workload("publication-burst", seed, topology)
    workload.add_traffic(PEAK_PROMPTS_PER_HOUR)
    for index, instructions in enumerate(workload.rng.sample(workload.templates, 60)):
        workload.add_publish(120 + 2 * index, instructions[-1], instructions)
    return workload


def build_repeated_edits(seed: int, topology: str) -> Workload:
    """The operator edits the house instructions ten times in an hour of peak traffic."""
    first_edit_s, edit_interval_s = 120, 360
    workload = Workload("repeated-edits", seed, topology, duration_s=3600)
    workload.add_traffic(PEAK_PROMPTS_PER_HOUR)
    for start_s, prompt in iter_measured_prompts(workload):
        if start_s >= first_edit_s and prompt["instructions"][:1] == ["house"]:
            edit_index = int((start_s - first_edit_s) // edit_interval_s)
            prompt["instructions"] = [f"house-edit-{edit_index}", *prompt["instructions"][1:]]
    for edit_index in range(10):
        text_id = workload.add_text(f"house-edit-{edit_index}", 1240, base="house", base_tokens=300)
        workload.add_publish(first_edit_s + edit_interval_s * edit_index, "house", [text_id])
    return workload


def build_minute_suffix(seed: int, topology: str) -> Workload:
    """Each marked prompt ends with the current minute, so its text is rarely used twice."""
    workload = Workload("minute-suffix", seed, topology)
    workload.add_traffic(PEAK_PROMPTS_PER_HOUR)
    suffixes = [workload.add_text(f"minute-{minute}", 8) for minute in range(workload.duration_s // 60 + 1)]
    for start_s, prompt in iter_measured_prompts(workload):
        if prompt["instructions"] not in ([], ["house"]):
            prompt["instructions"] = [*prompt["instructions"], suffixes[int(start_s // 60)]]
    return workload


def build_long_templates(seed: int, topology: str) -> Workload:
    """Forty templates of 3,000 to 6,500 tokens, with 250 MB per box."""
    workload = Workload("long-templates", seed, topology, node_count=400, template_count=40, flash_mb=250)
    for text in workload.texts[1:]:
        text["tokens"] = workload.rng.randint(3000, 6500)
    workload.add_traffic(PEAK_PROMPTS_PER_HOUR * 2 // 3)
    return workload


def build_favorites(seed: int, topology: str) -> Workload:
    """Each box takes four in five of its templates from three favorites, and has 16 MB."""
    workload = Workload("favorites", seed, topology, flash_mb=16)
    workload.add_traffic(PEAK_PROMPTS_PER_HOUR)
    favorites = [workload.rng.sample(workload.templates, 3) for _ in range(workload.node_count)]
    for event in workload.events:
        if event.get("tag") == "template" and "conversation" not in event and workload.rng.random() < 0.8:
            event["instructions"] = workload.rng.choice(favorites[event["node"]])
    return workload


def build_shifting_demand(seed: int, topology: str) -> Workload:
    """At the peak, 500 templates change their ranks and have a flatter skew. A box has 150 MB."""
    workload = Workload("shifting-demand", seed, topology, template_count=500, flash_mb=150)
    workload.template_weights = [rank**-0.6 for rank in workload.rng.sample(range(1, 501), 500)]
    workload.add_traffic(PEAK_PROMPTS_PER_HOUR)
    return workload


def build_high_load(seed: int, topology: str) -> Workload:
    """1,000 boxes with the default cache, at 30,000 prompts an hour."""
    workload = Workload("high-load", seed, topology, node_count=1000, flash_mb=1000, duration_s=600)
    workload.add_traffic(30_000)
    return workload


def build_faults_default_cache(seed: int, topology: str) -> Workload:
    """The events of `faults`, with the default cache of 1 GB."""
    workload = build_faults(seed, topology)
    workload.scenario.update(name=f"faults-default-cache-{topology}", flash_mb=1000)
    return workload


def add_rollout_with_failures(workload: Workload, spared_nodes: set[int]) -> None:
    """Node 0 gets the file at time 0. A fifth of the nodes fail for good while it spreads."""
    workload.add_event("rollout", 0, node=0, size_mb=ROLLOUT_SIZE_MB)
    candidates = [node for node in range(1, workload.node_count) if node not in spared_nodes]
    for node in workload.rng.sample(candidates, workload.node_count // 5):
        workload.add_fault(
            workload.rng.uniform(0, ROLLOUT_ROOFLINE_S), workload.rng.choice(["kill", "power_off"]), [node]
        )


def build_rollout(seed: int, topology: str) -> Workload:
    """A file spreads to 600 idle boxes."""
    workload = Workload("rollout", seed, topology, duration_s=ROLLOUT_DURATION_S, history_per_node=0)
    add_rollout_with_failures(workload, set())
    return workload


def build_rollout_zones(seed: int, _topology: str) -> Workload:
    """The same in three zones. The second gateway of each fails too."""
    workload = Workload(
        "rollout-zones", seed, "estate", node_count=1500, duration_s=ROLLOUT_DURATION_S, history_per_node=0
    )
    add_rollout_with_failures(workload, set(range(0, 1500, 250)))
    workload.add_fault(ROLLOUT_ROOFLINE_S / 2, "power_off", [250, 750, 1250])
    return workload


def build_rollout_at_peak(seed: int, topology: str) -> Workload:
    """The events of `default-cache`, while a file spreads that has reached every box's neighbors."""
    workload = build_default_cache(seed, topology)
    workload.scenario.update(name=f"rollout-at-peak-{topology}")
    workload.add_event("rollout", -300, node=0, size_mb=ROLLOUT_SIZE_MB)
    return workload


def build_model_switch(seed: int, topology: str) -> Workload:
    """600 boxes with the default cache switch to another model in waves, during five hours of mean traffic."""
    workload = Workload("model-switch", seed, topology, flash_mb=1000, duration_s=5 * 3600)
    workload.add_traffic(MEAN_PROMPTS_PER_HOUR)
    workload.add_event("rollout", 1800, node=0, size_mb=0.1, load_time_s=20)
    return workload


VARIANT_BUILDERS = [
    build_publication_burst,
    build_repeated_edits,
    build_minute_suffix,
    build_long_templates,
    build_favorites,
    build_shifting_demand,
    build_high_load,
    build_faults_default_cache,
    build_rollout,
    build_rollout_zones,
    build_rollout_at_peak,
    build_model_switch,
]
