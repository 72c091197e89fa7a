#!/usr/bin/env bash
# Boots a minimal Debian in a virtual machine without a network, and runs systemd-guest.sh in it.
# Usage: sudo packaging/tests/test-systemd.sh PACKAGE PREVIOUS_PACKAGE (both amd64)
# Needs debootstrap, qemu-system-x86, 4 GB in $TMPDIR, and the .venv of `./kvmesh-dev test`.
set -euo pipefail
test_directory=$(dirname "$0")
repository=$test_directory/../..
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
root=$work_directory/root

# debootstrap does not resolve the virtual packages of python3-cffi-backend.
debootstrap --variant=minbase --include=adduser,cloud-init,curl,dbus,ifupdown,jq,linux-image-cloud-amd64,python3-cffi-backend,systemd-sysv,udev \
    bookworm "$root" >/dev/null
mkdir -p "$root/var/lib/cloud/seed/nocloud"
echo 'instance-id: test' >"$root/var/lib/cloud/seed/nocloud/meta-data"
printf '#cloud-config\npreserve_hostname: true\n' >"$root/var/lib/cloud/seed/nocloud/user-data"
echo 'datasource_list: [NoCloud]' >"$root/etc/cloud/cloud.cfg.d/99-test.cfg"
install -D -t "$root/test" "$test_directory"/{main-job,systemd-guest}.sh
cp "$1" "$root/test/kvmesh.deb"
cp "$2" "$root/test/previous.deb"
cp "$("$repository/scripts/get-model.sh")" "$root/test/real-model.gguf"
# An emulated CPU computes about one token of the real model per second.
"$repository/.venv/bin/python" "$repository/scripts/convert_model.py" --layer-count 2 "$root/test/model.gguf"
mkfs.ext4 -q -d "$root" "$work_directory/disk.img" 3G

# Usage: run_stage FUNCTION MEMORY_MB [CLOUD_INIT_STATE]
run_stage() {
    local options="systemd.run=\"/test/systemd-guest.sh $1\" systemd.wants=multi-user.target cloud-init=${3:-disabled}"
    options+=" systemd.run_success_action=poweroff systemd.run_failure_action=poweroff"
    qemu-system-x86_64 -accel tcg -cpu max -smp 4 -m "$2" -nic none -no-reboot \
        -display none -monitor none -serial stdio -kernel "$root/vmlinuz" -initrd "$root/initrd.img" \
        -drive "file=$work_directory/disk.img,format=raw,if=virtio" \
        -append "root=/dev/vda rw console=ttyS0 quiet systemd.show_status=0 $options" </dev/null |
        tee "$work_directory/console.log"
    grep -q "PASSED: $1" "$work_directory/console.log"
}

run_stage prepare_image 512
run_stage check_first_boot 512
run_stage check_cloud_init_boot 512 enabled
run_stage check_faulty_card 512
run_stage check_mesh 1024
run_stage check_upload 1024
run_stage check_download 1024
run_stage check_rollout 512
run_stage check_real_model_memory 512
run_stage check_real_model_mesh 1024
