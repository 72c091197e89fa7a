# H562: A change of the quorum set read every stored text into memory

**Found by** an independent test, `disks/quorum_change_loads_all_texts`: 47 to 50 MB, with 52 MB of texts on flash.

**Cause.** A blob of an earlier process may not be durable, so a transfer writes it again. `save_entries` read all of them before it wrote the first.

**Fix.** It flushes after every 256 KiB. An entry still counts as stored only once its blob is durable.

**Not changed.** While writes fail, a box keeps the downloaded texts in memory, including earlier revisions.

**Tests.** That case, and `transfer_rewrites_the_texts_of_an_earlier_process_while_it_reads_them`.
