# A repeated `unshare` deleted another text

A model found this with the case `operator/repeated_unshare`: the second `unshare recipes.v2` deleted `recipes`.

**Cause.** An unknown name was taken for a file name, and its extension was stripped.

**Fix.** A file is matched by its content. Checking only that it exists would still have let `recipes.md` delete the text of `recipes.txt`.

**Test.** `repeated_unshare_removes_no_other_text`. **Cost.** A text whose file was edited or deleted must be unshared by its name.
