"""Inject bugs into a temporary copy of the source, and check that `kvmesh-lab fuzz` reports each.

The copy is built once. It selects one bug, or none, from an environment variable.
"""

import argparse
import os
import re
import shutil
import subprocess
import tempfile
from dataclasses import dataclass
from pathlib import Path

from bench.harness.lab_mesh import REPOSITORY
from bench.workloads.records import load_records

BUG_VARIABLE = "KVMESH_MUTANT"
MAX_CASE_NODE_COUNT = 48


@dataclass(frozen=True)
class Bug:
    name: str
    # The kind of failure that must be reported.
    expected_kind: str
    # Relative to `crates/`.
    path: str
    original: str
    # `IS_MUTATED` becomes a Boolean expression, and `ORIGINAL` the original code.
    replacement: str


BUGS = [
    Bug(
        "no fsync of a block",
        "durability",
        "kvmesh-platform/src/disk.rs",
        "parts, true)",
        'parts, !(IS_MUTATED && directory == "blocks"))',
    ),
    Bug(
        "no fsync of the block directory",
        "durability",
        "kvmesh-platform/src/disk.rs",
        "disk.sync_directory(directory).await",
        'if IS_MUTATED && directory == "blocks" { Ok(()) } else { ORIGINAL }',
    ),
    Bug(
        "no fsync of records",
        "confirmed_change",
        "kvmesh-platform/src/disk.rs",
        "disk.write(temporary_path, ",
        'if IS_MUTATED && directory == "records" { return disk.write(path, parts, false).await; } ORIGINAL',
    ),
    Bug(
        "no checksum of slices",
        "wrong_answer",
        "kvmesh-core/src/block.rs",
        "entry.digest == Digest::compute(&bytes)",
        "IS_MUTATED || ORIGINAL",
    ),
    Bug(
        "one fingerprint for all models",
        "wrong_answer",
        "kvmesh-engine/src/stand_in/mod.rs",
        "(config.model_version, config.tokenizer_version)",
        "if IS_MUTATED { (0, 0) } else { ORIGINAL }",
    ),
    Bug(
        "blocks advertised unverified after a restart",
        "durability",
        "kvmesh-store/src/index.rs",
        "is_verified: false",
        "is_verified: IS_MUTATED",
    ),
    Bug(
        "private keys in summaries",
        "privacy",
        "kvmesh-node/src/trust/servable_blocks.rs",
        "StoreChange::Added(_) => {}",
        "StoreChange::Added(id) => if IS_MUTATED"
        " { self.send_change(StoreChange::Added(BlockId { scope: Scope::Shared, ..id })) }",
    ),
    Bug(
        "sharing ends one token late",
        "privacy",
        "kvmesh-node/src/templates/prompts.rs",
        "align_down(marked_tokens.len())",
        "align_down(marked_tokens.len() + usize::from(IS_MUTATED))",
    ),
    Bug(
        "summaries 30 s late",
        "catalog_delay",
        "kvmesh-node/src/summaries/task.rs",
        "Instant::now() + debounce",
        "ORIGINAL + Duration::from_secs(if IS_MUTATED { 30 } else { 0 })",
    ),
    Bug(
        "no limit of contacts",
        "peer_limit",
        "kvmesh-core/src/fetch/lookup.rs",
        "self.count_free_contacts() > 0",
        "IS_MUTATED || ORIGINAL",
    ),
    Bug(
        "computing waits for the fetch",
        "fetch_delay",
        "kvmesh-node/src/prompt/prefill.rs",
        "self.prefiller.env.policy.fetch_mode == FetchMode::Sequential",
        "IS_MUTATED || ORIGINAL",
    ),
    Bug(
        "a revocation confirmed before peers save it",
        "confirmed_change",
        "kvmesh-net/src/mesh/server.rs",
        "!state.unsaved_ids.contains(id)",
        "(IS_MUTATED || ORIGINAL)",
    ),
    Bug(
        "an entry confirmed before peers save it",
        "confirmed_change",
        "kvmesh-net/src/log/store_server.rs",
        "!self.unsaved_ids.contains(id)",
        "(IS_MUTATED || ORIGINAL)",
    ),
    Bug(
        "an entry confirmed without its text",
        "confirmed_change",
        "kvmesh-net/src/log/store_server.rs",
        "let is_stored = match",
        "let blobless_ids = if IS_MUTATED { std::slice::from_ref(id) } else { blobless_ids }; ORIGINAL",
    ),
    Bug(
        "a box is current from its start",
        "current_template",
        "kvmesh-log/src/currency.rs",
        "currency: Currency::Starting",
        "currency: if IS_MUTATED { Currency::Current } else { Currency::Starting }",
    ),
    Bug(
        "templates not loaded after a restart",
        "surviving_change",
        "kvmesh-net/src/log/replica.rs",
        "self.register.restore(entry);",
        "if !(matches!(entry.body().key, kvmesh_log::Key::Template(_)) && IS_MUTATED) { ORIGINAL }",
    ),
    Bug(
        "a revoked box is still admitted",
        "revoked_fetch",
        "kvmesh-net/src/mesh/directory.rs",
        "state.records.accepts_certificate(peer, invitation)",
        "(IS_MUTATED || ORIGINAL)",
    ),
    Bug(
        "revocations not passed on",
        "revocation_delay",
        "kvmesh-net/src/mesh/state.rs",
        "ids.push(record.id);",
        "ORIGINAL if record.header.key.topic == Topic::Revocation && IS_MUTATED { continue; }",
    ),
    Bug(
        "no catch-up after a start",
        "revoked_contact_after_start",
        "kvmesh-control/src/reconcile/gate.rs",
        "is_open: false",
        "is_open: IS_MUTATED",
    ),
    Bug(
        "blocks written in place",
        "durability",
        "kvmesh-platform/src/disk.rs",
        "let result = async {",
        'if IS_MUTATED && directory == "blocks" {'
        " disk.write(path, parts, true).await?; return disk.sync_directory(directory).await; } ORIGINAL",
    ),
    Bug(
        "loaded records count as durable",
        "confirmed_change",
        "kvmesh-net/src/mesh/start.rs",
        "(!state.unsaved_ids.is_empty()).then(Instant::now);",
        "ORIGINAL if IS_MUTATED { state.unsaved_ids.clear(); }",
    ),
    Bug(
        "a prompt defers no disk operation",
        "prompt_delay",
        "kvmesh-platform/src/disk_scheduler.rs",
        "*self.deferral_count.borrow() > 0",
        "!IS_MUTATED && ORIGINAL",
    ),
    Bug(
        "no neighbor is admitted",
        "has_neighbors",
        "kvmesh-net/src/neighbors/links.rs",
        "uses_reserve: bool) -> bool {",
        "ORIGINAL if IS_MUTATED { return false; }",
    ),
    Bug(
        "computing stops for 3 s when a fetch is abandoned",
        "slow_fallback",
        "kvmesh-node/src/prompt/prefill.rs",
        "self.compute_step(buffer).await?;",
        "ORIGINAL if IS_MUTATED && buffer.take_abandoned_flag() { tokio::time::sleep(Duration::from_secs(3)).await; }",
    ),
    Bug(
        "a prompt fails if a cached block is unreadable",
        "unanswered",
        "kvmesh-node/src/prompt/prefill.rs",
        "let mut read = if self.can_import() {",
        "if IS_MUTATED && let Some(id) = prefiller.cache.find_cached_block(layout, self.get_position())"
        " && prefiller.cache.read_cached_block(&id, priority).await.is_none()"
        ' { return Err(EngineError::Internal("mutant".into())); }'
        " ORIGINAL",
    ),
    Bug(
        "every prompt is announced by multicast",
        "broadcast",
        "kvmesh-node/src/prompt/submission.rs",
        "let submitted_at = Instant::now();",
        "ORIGINAL if IS_MUTATED { self.env.platform.socket.send(([224, 0, 0, 1], 1).into(), vec![0].into()); }",
    ),
    Bug(
        "one signature is accepted",
        "wrong_answer",
        "kvmesh-core/src/attestation.rs",
        "*id != origin",
        "(IS_MUTATED || ORIGINAL)",
    ),
    Bug(
        "a revoked signer still counts",
        "wrong_answer",
        "kvmesh-node/src/trust/mod.rs",
        "is_confirmed && !self.blocklist",
        "(IS_MUTATED || is_confirmed) && !self.blocklist",
    ),
    Bug(
        "a block is not compared with its certificate",
        "wrong_answer",
        "kvmesh-node/src/trust/mod.rs",
        "certificate.get_digest(&header.id)? != header.compute_payload_digest()",
        "ORIGINAL && !IS_MUTATED",
    ),
    Bug(
        "a signature of other state counts",
        "wrong_answer",
        "kvmesh-core/src/attestation.rs",
        "self.attestations.contains(attestation)",
        "IS_MUTATED || ORIGINAL",
    ),
    Bug(
        "later blocks do not inherit signers",
        "wrong_answer",
        "kvmesh-node/src/scheduling/sequence.rs",
        ".with_provenance(self.get_provenance(id.token_range().end))",
        ".with_provenance(if IS_MUTATED { Provenance::default() } else { self.get_provenance(id.token_range().end) })",
    ),
]


def mutate_source(bug: Bug, source: str) -> str:
    if (count := source.count(bug.original)) != 1:
        raise ValueError(f"{bug.path} contains {bug.original!r} {count} times; expected once")
    condition = f'std::env::var("{BUG_VARIABLE}").is_ok_and(|name| name == "{bug.name}")'
    replacement = bug.replacement.replace("IS_MUTATED", condition).replace("ORIGINAL", bug.original)
    return source.replace(bug.original, replacement)


def build_lab(directory: Path) -> Path:
    """Build a copy of the source with all bugs in `directory`, and return the binary."""
    source_directory = directory / "source"
    shutil.rmtree(source_directory, ignore_errors=True)
    paths = subprocess.check_output(["git", "ls-files"], cwd=REPOSITORY, text=True).splitlines()
    for path in paths:
        (source_directory / path).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(REPOSITORY / path, source_directory / path)
    for bug in BUGS:
        file = source_directory / "crates" / bug.path
        file.write_text(mutate_source(bug, file.read_text()))
    command = ["cargo", "build", "--quiet", "--package", "kvmesh-lab", "--target-dir", str(directory / "target")]
    subprocess.run(command, cwd=source_directory, check=True)
    return directory / "target/debug/kvmesh-lab"


def list_small_cases() -> list[str]:
    """Return the saved cases that take seconds, and not minutes."""
    paths = sorted(REPOSITORY.glob("crates/kvmesh-lab/tests/regressions/*.case.jsonl"))
    return [str(path) for path in paths if load_records(path)[0]["nodes"] <= MAX_CASE_NODE_COUNT]


def find_failures(lab: Path, bug_name: str, seed_count: int, job_count: int) -> set[tuple[str, str]]:
    """Return each failing seed and saved case, with each kind of its failures."""
    failures = set()
    for selection in ["--seeds", f"0..{seed_count}"], ["--case", *list_small_cases()]:
        command = [str(lab), "fuzz", "--jobs", str(job_count), *selection]
        result = subprocess.run(command, env=os.environ | {BUG_VARIABLE: bug_name}, capture_output=True, text=True)
        if result.returncode not in (0, 1):
            raise RuntimeError(f"{command} exited with {result.returncode}: {result.stderr}")
        failures.update(re.findall(r"^seed (\S+): (\w+):", result.stdout, re.MULTILINE))
    return failures


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed-count", type=int, default=40, help="seeds per bug (default: %(default)s)")
    parser.add_argument("--jobs", type=int, default=os.cpu_count(), help="seeds to run at once")
    parser.add_argument("--build-directory", type=Path, help="kept afterwards, for a faster next build")
    parser.add_argument("--name-pattern", default="", help="a regular expression that selects bugs (default: all)")
    arguments = parser.parse_args()
    bugs = [bug for bug in BUGS if re.search(arguments.name_pattern, bug.name)]
    if not bugs:
        parser.error(f"--name-pattern {arguments.name_pattern!r} matches no bug")
    with tempfile.TemporaryDirectory() as temporary_directory:
        lab = build_lab((arguments.build_directory or Path(temporary_directory)).resolve())
        baseline = find_failures(lab, "", arguments.seed_count, arguments.jobs)
        print(f"Failures without a bug, which are not counted: {sorted(baseline)}\n")
        print(f"| Mutant | Reported as | Seeds of {arguments.seed_count} | Saved cases | Also as |")
        print("| --- " * 5 + "|")
        missed_count = 0
        for bug in bugs:
            failures = find_failures(lab, bug.name, arguments.seed_count, arguments.jobs) - baseline
            names = [name for name, kind in failures if kind == bug.expected_kind]
            seed_count = sum(name.isdigit() for name in names)
            other_kinds = sorted({f"`{kind}`" for _, kind in failures if kind != bug.expected_kind})
            cells = [bug.name, f"`{bug.expected_kind}`", seed_count, len(names) - seed_count, ", ".join(other_kinds)]
            print("| " + " | ".join(map(str, cells)) + " |", flush=True)
            missed_count += not names
    return 1 if missed_count else 0
