"""An edit that waits for its slot must not undo a later, confirmed command of the same computer."""

import random
import string
import subprocess

import site_harness
from site_harness import InvalidRun, run_scenario

WAIT_MESSAGE = "Waiting until the mesh can carry this change"


def create_long_text():
    return " ".join("".join(random.choices(string.ascii_letters, k=30)) for _ in range(2000))


def start_waiting_edit(computer, box, name):
    """Edit another template until an edit has waited. Return the process of a waiting edit of name."""
    for _ in range(20):
        if WAIT_MESSAGE in computer.publish_text(box, "manual", create_long_text(), is_quiet=True).stderr:
            break
    (computer.directory / "earlier.txt").write_text("earlier text")
    process = subprocess.Popen(
        [site_harness.BINARY, "template", "publish", "earlier.txt", "--name", name, "--yes"],
        env=computer.get_environment(box),
        cwd=computer.directory,
        text=True,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
    )
    if not any(WAIT_MESSAGE in line for line in process.stdout):
        raise InvalidRun("the edit did not wait")
    return process


def check_order(site, is_control):
    boxes = site.start_mesh(12)
    laptop, office = site.laptop, boxes[0]
    laptop.publish_text(office, "house", "later text")
    laptop.publish_text(office, "pool", "first text")
    laptop.run_command(office, "template", "remove", "pool", "--yes")
    cases = (("house", ("publish", "house.txt"), "later text"), ("pool", ("remove", "pool"), None))
    violations = []
    for name, arguments, expected_text in cases:
        process = start_waiting_edit(laptop, office, name)
        if is_control:
            process.wait()
        result = laptop.run_command(office, "template", *arguments, "--yes", check=False)
        print(f"# the earlier command: {process.communicate()[0].strip()}")
        if result.returncode == 0 and office.get_text(name) != expected_text:
            violations.append(f"{arguments} exited with 0, but {name} has {office.get_text(name)!r}")
    return "; ".join(violations)


if __name__ == "__main__":
    run_scenario(check_order)
