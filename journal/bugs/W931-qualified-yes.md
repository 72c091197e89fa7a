# W931: "Yes, but not now" became true

**Found by** an independent test.

**Cause.** Everything after "Yes," or "No," counted as an explanation. At a format's root it was not even read.

**Fix.** A call converts only the word alone. A format also converts a sentence without a qualifier such as "but" or "unless", and without a negation after "Yes". A root is read to the end of its line.

**Cost and limits.** A root's explanation takes time and counts toward the token limit. In a format, the list of English qualifiers misses "Yes, tomorrow". Refusing all sentences there would fail the common "No, it is not safe."

**Tests.** `qualified_sentence_is_no_boolean`, `sentence_is_a_boolean_only_in_a_format`.
