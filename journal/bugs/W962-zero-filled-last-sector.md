# W962: A model's zero-filled last sector was served

**Found by** an independent test of W934's fix, `reports/zero_filled_last_sector`. The default model's last sector has 288 bytes of a norm. With zeros there, two of three answers changed.

**Cause.** A range in a norm needed 512 bytes.

**Fix.** A range from a sector's start to the end of the file counts too. One of under 256 bytes is still missed.

**Test.** `zero_filled_last_sector_of_a_norm_is_found`.
