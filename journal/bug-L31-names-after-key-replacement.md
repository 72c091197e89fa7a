# Replacing the operator's key lost the residents' named templates

**Found.** A model that tested the program found it: after the guide's procedure, even the author's box answered the name with 404, and no command
printed the text.

**Cause.** A named text existed only as a record of the box's old key.

**Fix.** A new enrolment first copies the box's own named texts to `former-names/`, and logs the command that names each again. A name depends only on
its title and text, so clients keep their settings.

**Tests.** `named_text_regains_its_name_after_a_change_of_operator`.

**Cost and limits.** The name is unavailable until someone runs that command. A box cannot tell a replaced key from another building's, so naming the
texts automatically would send them where the resident did not choose.
