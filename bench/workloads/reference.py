"""The reference workloads of docs/testing.md."""

from collections.abc import Callable, Sequence
from pathlib import Path

from bench.workloads.generator import MEAN_PROMPTS_PER_HOUR, PEAK_PROMPTS_PER_HOUR, Workload
from bench.workloads.records import format_records

DAY_S = 86_400
DECODE_S_PER_TOKEN = 0.1


def build_smoke(seed: int, topology: str) -> Workload:
    workload = Workload("smoke", seed, topology, node_count=30, template_count=12, duration_s=90, history_per_node=3)
    workload.add_traffic(MEAN_PROMPTS_PER_HOUR)
    return workload


def build_peak(seed: int, topology: str) -> Workload:
    workload = Workload("peak", seed, topology)
    workload.add_traffic(PEAK_PROMPTS_PER_HOUR)
    return workload


def build_stampede(seed: int, topology: str) -> Workload:
    workload = Workload("stampede", seed, topology, duration_s=840)
    workload.add_traffic(MEAN_PROMPTS_PER_HOUR)
    workload.add_stampede("burst-5s", start_s=45, window_s=5, size=200)
    workload.add_stampede("burst-60s", start_s=200, window_s=60, size=200)
    workload.add_stampede("burst-300s", start_s=400, window_s=300, size=200)
    workload.add_stampede("burst-no-lead", start_s=740, window_s=60, size=200, lead_s=0)
    return workload


def build_house_update(seed: int, topology: str) -> Workload:
    """The operator edits the house instructions during the peak."""
    workload = Workload("house-update", seed, topology, duration_s=600)
    workload.add_traffic(PEAK_PROMPTS_PER_HOUR)
    workload.add_text("house-v2", 1240, base="house", base_tokens=300)
    conversation_starts_s: dict[str, float] = {}
    for event in workload.events:
        start_s = event["at_s"]
        if "conversation" in event:
            start_s = conversation_starts_s.setdefault(event["conversation"], start_s)
        if start_s >= 120 and event["instructions"][:1] == ["house"]:
            event["instructions"] = ["house-v2", *event["instructions"][1:]]
    workload.add_publish(120, "house", ["house-v2"])
    return workload


def build_faults(seed: int, topology: str) -> Workload:
    workload = Workload("faults", seed, topology)
    workload.add_traffic(PEAK_PROMPTS_PER_HOUR)
    nodes = workload.rng.sample(range(workload.node_count), 240)
    killed, paused, corrupted, degraded = nodes[:120], nodes[120:160], nodes[160:200], nodes[200:]
    workload.add_fault(100, "kill", killed[:90])
    workload.add_fault(100, "power_off", killed[90:])
    workload.add_fault(150, "corrupt", corrupted + killed[:30])
    workload.add_fault(160, "wipe", killed[30:60])
    workload.add_fault(170, "change_model", killed[60:70])
    workload.add_fault(170, "change_tokenizer", killed[70:80])
    workload.add_fault(200, "pause", paused)
    workload.add_fault(300, "start", killed)
    workload.add_fault(320, "resume", paused)
    workload.add_fault(400, "degrade", degraded, mbps=0.5, loss=0.2, corruption=0.05)
    workload.add_fault(500, "partition", list(range(150)))
    workload.add_event("fault", 650, action="heal")
    return workload


def build_scale(seed: int, topology: str) -> Workload:
    workload = Workload("scale", seed, topology, node_count=1000, flash_mb=32, duration_s=600, history_per_node=6)
    workload.add_traffic(15_000)
    return workload


def build_cold_start(seed: int, topology: str) -> Workload:
    workload = Workload("cold-start", seed, topology, history_per_node=0)
    workload.add_traffic(PEAK_PROMPTS_PER_HOUR)
    return workload


def build_large_flash(seed: int, topology: str) -> Workload:
    """The peak after a whole day, with a budget that a real SD card allows. Simulator only."""
    workload = Workload("large-flash", seed, topology, flash_mb=1000, history_per_node=60)
    workload.add_traffic(PEAK_PROMPTS_PER_HOUR)
    return workload


def build_long_tail(seed: int, topology: str) -> Workload:
    """More templates than one node's flash or idle compute can cover. Simulator only."""
    workload = Workload("long-tail", seed, topology, template_count=2000, flash_mb=500, history_per_node=60)
    workload.add_traffic(PEAK_PROMPTS_PER_HOUR)
    return workload


def build_private_context(seed: int, topology: str) -> Workload:
    """A third of the nodes append a private device list to the house instructions."""
    workload = Workload("private-context", seed, topology)
    workload.add_traffic(PEAK_PROMPTS_PER_HOUR)
    private_token_counts = {
        node: workload.sample_length(1500, 0.6, 200, 3800)
        for node in workload.rng.sample(range(workload.node_count), workload.node_count // 3)
    }
    for event in workload.events:
        is_house_prompt = event["type"] == "prompt" and event["instructions"] == ["house"]
        if is_house_prompt and event["node"] in private_token_counts:
            event["private_tokens"] = private_token_counts[event["node"]]
    return workload


def build_published(seed: int, topology: str) -> Workload:
    """The peak, but the operator published every template on the day before."""
    workload = Workload("published", seed, topology)
    workload.add_traffic(PEAK_PROMPTS_PER_HOUR)
    workload.events[0]["at_s"] = -DAY_S
    templates = workload.rng.sample(workload.templates, len(workload.templates))
    for index, instructions in enumerate(templates, start=1):
        workload.add_publish(-DAY_S + 60 * index, instructions[-1], instructions)
    return workload


def build_default_cache(seed: int, topology: str) -> Workload:
    """The peak with 1 GB per node, about three hours after the first prompt."""
    workload = Workload("default-cache", seed, topology, flash_mb=1000)
    workload.add_traffic(PEAK_PROMPTS_PER_HOUR)
    return workload


def add_chat(workload: Workload, at_s: float, node: int) -> None:
    """Add three turns with long answers. The client follows each with three requests of its own."""
    conversation = f"chat-{len(workload.events)}"
    for _ in range(3):
        if at_s >= workload.duration_s:
            return
        workload.add_prompt(at_s, node, ["house"], "chat", conversation=conversation)
        answer_tokens = workload.sample_length(250, 0.6, 40, 800)
        workload.events[-1]["max_tokens"] = answer_tokens
        at_s += 2 + DECODE_S_PER_TOKEN * answer_tokens
        for _ in range(3 if at_s < workload.duration_s else 0):
            workload.add_prompt(at_s, node, [], "task")
            workload.events[-1]["user_tokens"] = 200 + answer_tokens
        at_s += workload.rng.uniform(10, 60)


def build_household(seed: int, topology: str) -> Workload:
    """Voice commands with private device lists and long chats, ten minutes after a house edit."""
    workload = Workload("household", seed, topology, flash_mb=1000)
    workload.add_traffic(PEAK_PROMPTS_PER_HOUR // 2)
    history_start_s = workload.events[0]["at_s"] + 1
    edit_s = -600
    nodes = workload.rng.sample(range(workload.node_count), workload.node_count // 3)
    for node in nodes:
        private_tokens = workload.sample_length(1500, 0.6, 200, 3800)
        times_s = [workload.rng.uniform(history_start_s, edit_s - 300) for _ in range(3)]
        times_s += [workload.rng.uniform(0, workload.duration_s) for _ in range(2)]
        for at_s in times_s:
            workload.add_prompt(at_s, node, ["house"], "voice", private_tokens=private_tokens)
    for node in nodes[:40]:
        add_chat(workload, workload.rng.uniform(0, workload.duration_s - 300), node)
    workload.add_text("house-v2", 1200, base="house", base_tokens=1150)
    for event in workload.events:
        if event["at_s"] >= edit_s and event["instructions"][:1] == ["house"]:
            event["instructions"] = ["house-v2", *event["instructions"][1:]]
    workload.add_publish(edit_s, "house", ["house-v2"])
    return workload


def build_idle(seed: int, topology: str) -> Workload:
    return Workload("idle", seed, topology, duration_s=300)


BUILDERS: list[Callable[[int, str], Workload]] = [
    build_smoke,
    build_peak,
    build_stampede,
    build_house_update,
    build_faults,
    build_scale,
    build_cold_start,
    build_large_flash,
    build_long_tail,
    build_private_context,
    build_published,
    build_default_cache,
    build_household,
    build_idle,
]


def write_workloads(
    output_directory: Path,
    seed: int,
    builders: Sequence[Callable[[int, str], Workload]] = BUILDERS,
    topologies: Sequence[str] = ("building", "flat"),
) -> list[Path]:
    """Write each workload in each topology, and return the paths."""
    output_directory.mkdir(parents=True, exist_ok=True)
    paths = []
    for build_workload in builders:
        for topology in topologies:
            workload = build_workload(seed, topology)
            paths.append(output_directory / f"{workload.scenario['name']}.jsonl")
            paths[-1].write_text(format_records(workload.iter_records()))
    return paths
