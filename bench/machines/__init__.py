r"""Runs boxes on separate machines, records what they do, and checks the records.

The scripts need Python 3.11 and PyNaCl. `common` must be the same text on every machine:

    kvmesh init --operator-key key && kvmesh invite invitation --operator-key key --join-address 192.0.2.4
    python3 -m bench machines workload workload.jsonl --boxes 51
    common="--binary $(command -v kvmesh) --workload workload.jsonl --origin-unix-s $(date -d '+2 min' +%s)
        --api-key the-key-of-this-test --output-directory records"
    python3 -m bench machines host $common --boxes 0 --invitation invitation --data-directory /mnt/flash \
        --trace-directory traces
    python3 -m bench machines operator $common --operator-key key --invitation invitation \
        --urls http://192.0.2.1:11436 --revoke 51 52
    python3 -m bench machines check --workload workload.jsonl copies-of-records

For several zones, start the first zone's hosts, add the other zones as the operator's guide says, and give
each host its zone's `--invitation` and `--zone`. The operator takes all invitations.

After a power loss, run that machine's command again. Keep `records` and `traces` on storage that the
power loss does not affect.
"""
