# P191: `doctor` named the wrong file of a split model

**Fixed.** `endpoint.json` had the first file's path and the size of all files, so a missing second file was reported as a change of the first. It now lists each file.
The test is `only_the_missing_file_of_a_split_model_counts_as_changed`.
