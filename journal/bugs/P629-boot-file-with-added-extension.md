# P629: A boot file with an added `.txt` is ignored, and no message names it

**Open.** An independent test found it, and `tests/reproductions/reports/boot_file_with_added_extension.py` shows it. Line numbers are those of the tested commit.

**Kind:** other promise (minor).

**Promise:** A box enrols itself from two files on the boot partition, and deletes both (docs/install.md, section 5). Any computer can write that partition. Windows hides known extensions, so typing `kvmesh-label.txt` for a new text document gives `kvmesh-label.txt.txt`.

**Steps:** Put a valid `kvmesh-invitation` and `kvmesh-label.txt.txt` on the boot partition. Run the service's `prepare-data-directory`, and start the box.

**Expected:** The box is labelled "Flat 4C", or a message names the ignored file.

**Got:** The box enrols as `box-11a75bbe`, and deletes the invitation, so the operator cannot tell its flat. `relabel` then needs a login on the box and the invitation again.
The log says only that `label` does not exist in the data directory.
With `kvmesh-invitation.txt`, the box stays "not enrolled", no message names the file, and the invitation's secret stays on a card that the resident can read.

**Repeated:** 3 of 3, and 1 of 1 for the invitation.

**Cause:** packaging/debian/prepare-data-directory:10 and :25-26 test one exact name each. The label's name has an extension, and the invitation's has none.

**Same mistake:** `kvmesh-label` without an extension has the same code path; that was not run.

**Remedy:** Accept both files with no, one or two `.txt` extensions, and warn of any other file whose name starts with `kvmesh-`.
