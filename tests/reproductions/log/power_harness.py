"""Extends mesh_harness with power losses that drop unsynced writes, and with a clock for each process."""

import fcntl
import mmap
import os
import struct
import subprocess
import sys

import mesh_harness

EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2
# $CLOCK_PATH holds three int64: the offsets of CLOCK_REALTIME and CLOCK_MONOTONIC in ns, and the delay of fsync in us.
# CLOCK_BOOTTIME has no offset, because it advances during a system suspend.
LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static volatile int64_t *values;
static int (*read_clock)(clockid_t, struct timespec *);

__attribute__((constructor)) static void map_values(void) {
    read_clock = dlsym(RTLD_NEXT, "clock_gettime");
    values = mmap(0, 24, PROT_READ, MAP_SHARED, open(getenv("CLOCK_PATH"), O_RDONLY | O_CLOEXEC), 0);
}

int clock_gettime(clockid_t id, struct timespec *time) {
    if (!values) return syscall(SYS_clock_gettime, id, time);
    int result = read_clock(id, time);
    if (!result && (id == CLOCK_REALTIME || id == CLOCK_MONOTONIC)) {
        int64_t time_ns = time->tv_sec * 1000000000LL + time->tv_nsec + values[id == CLOCK_MONOTONIC];
        *time = (struct timespec){time_ns / 1000000000, time_ns % 1000000000};
    }
    return result;
}

int fsync(int fd) {
    if (values[2]) usleep(values[2]);
    return syscall(SYS_fsync, fd);
}
"""


def enter_mount_namespace():
    """Run this script again in a private mount namespace, so that no mount outlasts it."""
    if not os.environ.get("HAS_MOUNT_NAMESPACE"):
        os.environ["HAS_MOUNT_NAMESPACE"] = "1"
        os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv])


class Clock:
    """self.binary runs kvmesh with this clock."""

    def __init__(self, mesh, name):
        library_path, path = mesh.directory / "clock.so", mesh.directory / f"{name}.clock"
        if not library_path.exists():
            command = ["cc", "-shared", "-fPIC", "-O1", "-xc", "-", "-o", library_path]
            subprocess.run(command, input=LIBRARY_SOURCE, text=True, check=True)
        path.write_bytes(bytes(24))
        with path.open("r+b") as file:
            self.values = memoryview(mmap.mmap(file.fileno(), 24)).cast("q")
        self.binary = mesh.directory / f"{name}.sh"
        self.binary.write_text(f'#!/bin/sh\nCLOCK_PATH={path} LD_PRELOAD={library_path} exec {mesh.binary} "$@"\n')
        self.binary.chmod(0o700)

    def set_realtime_offset(self, offset_s):
        self.values[0] = int(offset_s * 1e9)

    def add_monotonic_offset(self, offset_s):
        self.values[1] += int(offset_s * 1e9)

    def set_fsync_delay(self, delay_s):
        self.values[2] = int(delay_s * 1e6)


class Node(mesh_harness.Node):
    has_image = False

    def __init__(self, mesh, index, settings):
        super().__init__(mesh, index, settings)
        self.clock = Clock(mesh, f"node-{index}")
        self.binary = self.clock.binary
        if self.has_image:
            self.image_path, self.mount_path = self.directory / "card.img", self.directory / "card"
            self.mount_path.mkdir()
            subprocess.run(
                ["mkfs.ext4", "-q", "-b4096", self.image_path, "200M"], check=True, stdout=subprocess.DEVNULL
            )
            self.mount_image()
            self.data_directory = self.mount_path / "data"
            self.settings["data_directory"] = str(self.data_directory)
            self.write_config()

    def mount_image(self):
        options = "loop,commit=600,noauto_da_alloc,data=writeback"
        subprocess.run(["mount", "-o", options, self.image_path, self.mount_path], check=True)

    def drop_unsynced_writes(self):
        """Call after the process has ended."""
        if self.has_image:
            descriptor = os.open(self.mount_path, os.O_RDONLY)
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
            os.close(descriptor)
            mesh_harness.wait_until(
                lambda: not subprocess.run(["umount", self.mount_path], capture_output=True).returncode,
                "umount succeeds",
                10,
            )
            self.mount_image()


class Mesh(mesh_harness.Mesh):
    def __exit__(self, *_):
        for node in self.nodes:
            if node.process:
                node.process.kill()
                node.process.wait()
            if node.has_image:
                subprocess.run(["umount", "-l", node.mount_path])
        super().__exit__()


mesh_harness.Node = Node
