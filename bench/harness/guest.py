"""Runs a box in a virtual machine, whose kernel enforces the size of its memory."""

import ctypes
import json
import shutil
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from bench.harness.lab_mesh import run_process

CLONE_NEWNET = 0x40000000
HOST_IP, GUEST_IP = "192.0.2.1", "192.0.2.2"
DEBIAN_PACKAGES = "dbus,iproute2,linux-image-cloud-amd64,systemd-sysv,udev"
# Uses only builtins, so that sampling needs no memory. Sizes are in KiB.
GUEST_SCRIPT = f"""#!/bin/bash
exec >/dev/console 2>&1
modprobe virtio_net && ip address add {GUEST_IP}/24 dev eth0 && ip link set eth0 up
/box/kvmesh serve --config /box/kvmesh.toml &
pid=$!
exec 3<> <(:)
while [ -e /proc/$pid/status ]; do
    sample=
    for file in /proc/$pid/status /proc/meminfo /proc/vmstat; do
        while read -r name value _; do
            case $name in RssAnon: | MemAvailable: | pgmajfault) sample+=",\\"${{name%:}}\\":$value" ;; esac
        done <$file
    done
    echo "sample {{${{sample#,}}}}"
    read -rt 1 -u 3
done
"""


@dataclass
class Guest:
    process: subprocess.Popen[bytes]
    console_path: Path

    def summarize_memory(self) -> dict[str, int]:
        """Return the extremes so far. Raise RuntimeError if the box has ended, as it does without memory."""
        console = self.console_path.read_text(errors="replace")
        if self.process.poll() is not None:
            raise RuntimeError(f"the box has ended:\n{console[-2000:]}")
        lines = [line.partition("sample ")[2] for line in console.splitlines()]
        samples = [json.loads(line) for line in lines if line.endswith("}")]
        return {
            "max_anonymous_mb": round(max(sample.get("RssAnon", 0) for sample in samples) * 1.024e-3),
            "min_available_mb": round(min(sample["MemAvailable"] for sample in samples) * 1.024e-3),
            "major_page_faults": samples[-1]["pgmajfault"],
        }


def install_debian(root: Path) -> None:
    if not (root / "vmlinuz").exists():
        command = ["debootstrap", "--variant=minbase", f"--include={DEBIAN_PACKAGES}", "bookworm", str(root)]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


def create_network() -> None:
    """Move this process into a new network namespace, whose only link leads to the guest."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET):
        raise OSError(ctypes.get_errno(), "cannot create a network namespace")
    for command in ["link set lo up", "tuntap add tap0 mode tap", f"address add {HOST_IP}/24 dev tap0"]:
        subprocess.run(["ip", *command.split()], check=True)
    subprocess.run(["ip", "link", "set", "tap0", "up"], check=True)


@contextmanager
def run_guest(root: Path, box_directory: Path, memory_mib: int, cpu_count: int) -> Iterator[Guest]:
    """Boot `root` with `box_directory` as /box, which holds `kvmesh` and `kvmesh.toml`. The CPUs are emulated."""
    image_path, console_path = box_directory.with_name("disk.img"), box_directory.with_name("console.log")
    shutil.rmtree(root / "box", ignore_errors=True)
    shutil.copytree(box_directory, root / "box")
    (root / "box/run").write_text(GUEST_SCRIPT)
    (root / "box/run").chmod(0o755)
    subprocess.run(["mkfs.ext4", "-q", "-d", root, image_path, "2G"], check=True)
    kernel_options = "root=/dev/vda rw console=ttyS0 quiet net.ifnames=0 systemd.wants=multi-user.target"
    kernel_options += " systemd.run=/box/run systemd.run_success_action=poweroff systemd.run_failure_action=poweroff"
    command = ["qemu-system-x86_64", "-accel", "tcg", "-cpu", "max", "-smp", str(cpu_count), "-m", str(memory_mib)]
    command += ["-no-reboot", "-display", "none", "-monitor", "none", "-serial", f"file:{console_path}"]
    command += ["-kernel", str(root / "vmlinuz"), "-initrd", str(root / "initrd.img"), "-append", kernel_options]
    command += ["-drive", f"file={image_path},format=raw,if=virtio"]
    command += ["-nic", "tap,ifname=tap0,script=no,downscript=no,model=virtio-net-pci"]
    with run_process(command, stdin=subprocess.DEVNULL) as process:
        yield Guest(process, console_path)
