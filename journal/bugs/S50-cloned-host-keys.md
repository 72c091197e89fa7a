# S50: all cards had one SSH host key and host name

The image's steps erased only kvmesh's data and the machine ID. Any resident could read the host key from their card, and pass for every other box.

`kvmesh-prepare-image` replaces those steps. It refuses an enrolled box or one with an API key, deletes the host keys, and leaves a marker. `kvmesh-personalize.service` then creates keys and a random name before the network starts.
It deletes the marker last, so a power cut repeats it. systemd's `ConditionFirstBoot` was no option: it is false for an empty `/etc/machine-id`, and would rename machines that were never an image.
The name is not the flat's label, which can change, and need not be a valid host name.

`packaging/tests/test-package.sh` runs the script on two copies of a root directory.

If the prepared card starts again before it is copied, it consumes the marker, and its copies share the new keys. The guide says to repeat the script then. Comparing the card's serial number at each start would cover that, but needs real cards to test.
