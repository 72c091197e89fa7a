"""A label that Windows saved as `kvmesh-label.txt.txt` must name the box, or a message must name that file."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

from model_harness import BINARY_PATH, Box, run_check, write_generated_model

SCRIPT_PATH = Path(os.environ["KVMESH_SOURCE_DIRECTORY"]).absolute() / "packaging/debian/prepare-data-directory"
DATA_DIRECTORY, BOOT_DIRECTORY = Path("/var/lib/kvmesh"), Path("/boot/firmware")


def check_enrolment(directory, is_control):
    for mount_point in ("/boot", "/var/lib"):
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", mount_point], check=True)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    DATA_DIRECTORY.mkdir()
    BOOT_DIRECTORY.mkdir()
    for arguments in (
        ["init", "--backup", directory / "backup.key"],
        ["invite", directory / "invitation", "--join-address", "127.0.0.9"],
    ):
        subprocess.run([BINARY_PATH, *arguments], env={"HOME": str(directory)}, check=True, capture_output=True)
    label_name = "kvmesh-label.txt" if is_control else "kvmesh-label.txt.txt"
    shutil.copyfile(directory / "invitation", BOOT_DIRECTORY / "kvmesh-invitation")
    (BOOT_DIRECTORY / label_name).write_bytes(b"Flat 4C\r\n")

    messages = subprocess.run(["sh", SCRIPT_PATH], capture_output=True, text=True).stderr
    with Box(
        write_generated_model(directory / "model.gguf", 1),
        {"data_directory": str(DATA_DIRECTORY), "model.thread_count": 1},
    ) as box:
        doctor_output = box.run_command("doctor").stdout
        messages += box.read_log() + doctor_output
    box_line = doctor_output.splitlines()[0]
    print(box_line)
    if "Flat 4C" in box_line or label_name in messages:
        return None
    return f"the box is not labelled 'Flat 4C', and no message names {label_name}"


if "KVMESH_CASE_NAMESPACE" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--mount", "--net", sys.executable, *sys.argv],
        {**os.environ, "KVMESH_CASE_NAMESPACE": "1"},
    )
run_check(check_enrolment)
