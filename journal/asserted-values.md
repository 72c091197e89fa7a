# A command signs every value that it asserts

The manual promises that the latest of concurrent edits applies. The register compares times only within one key, and commands omitted the keys that they did not change.
No read can show that no unconfirmed edit exists, so such an edit later decided those keys (W546, P110, W743).

| Option | Outcome |
| --- | --- |
| Order the two keys of a template when reading them | Boxes of 0.8.0 would serve another text. `ends_staging` tried that, and left P110's remainder |
| Let the time outrank supersession | A wrong clock would beat causality |
| Sign both keys in every edit | A staging through an outdated box would restore a replaced text |
| **Sign the keys whose values the command's result states** | No change on the boxes. Two entries per publication instead of one |

A command that changes nothing also states a value, so it signs that again. The entries keep their version and nonce, so the history and the next rollback stay the same; a property test compares them.

| A command that changes nothing | Outcome |
| --- | --- |
| Never signs | W743 |
| Always signs | No box ever deletes an operator's entry. An hourly `publish` of one file would add 17,520 a year, to a log in which 20,000 already delay a new box |
| **Signs once per computer and version** | A periodic command adds nothing. Another computer's failed edit still wins if it falls between two such commands of one computer |

In that last case, the result is that of the failed command running last, which its exit status permits, but not the order of the clocks.

## The second entry's packets

`series_of_publications_is_not_overtaken_by_floods` failed at first: each box received 301 packets for 30 publications, instead of 275. The first guesses, longer listings and offers by ID, were wrong: the counts of requests were equal.
A histogram of packet sizes showed one more small response per box and publication. The request for a blob acknowledged only a push of a single entry. It now also covers a publication with its `StagingEnd`, which gives 276.
A box of 0.8.0 that passes such a publication to a newer one gets no response, and sends its push a second time.

`overlapping_publications_spread_at_once_without_a_tree` still failed, with 474 packets sent per box instead of 415, and a limit of 465. That cause was not traced; fewer publications fit an inline offer.
So a template's first publication signs no second entry. **That leaves a part of P110:** if another computer has staged that new name twice without a confirmation, its last text stays staged. A single staging is ended by its version.
A burst of edits to existing templates has the cost.

The second entry also made `running_group_behind_a_slow_link_inserts_no_replaced_text` fail its precondition, that a text has not crossed 10 kbit/s after 60 s. It only changes which chunks the link drops. The text reached the first of the other boxes after these times, among nine:

| Publication | Seeds 1, 2 and 3 | Seeds 1 to 30 | Within 60 s |
| --- | --- | --- | --- |
| One entry | 67, 63 and 68 s | 54 to 115 s, median 80 s | 1 of 30 |
| Two entries | 56, 94 and 84 s | 56 to 115 s, median 89 s | 1 of 30 |
| Two entries, at 5 kbit/s | | 104 to over 200 s | 0 of 30 |

Undoing W780's fix or the wider acknowledgement changed none of the first three seeds. Among 30 boxes, no run had the text there within 200 s, with either publication.
