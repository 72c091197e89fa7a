# Recall with coded state

**Problem.** With [the sparse codec](sparse-codec.md#quality), SmolLM2-135M recalled 1.4 ± 1.0 points fewer facts than with uncoded state. We suspected the backend's quantizer, and calibration texts without facts.
The first is not the cause: uncoded state has the same quantizer, and 0.7.0's calibration file loses nothing on it. Probes with facts were not tried.

**Method.** Counting recalled facts needs thousands of them. So we compared *margins*: the least lead of a right token's logit, averaged over facts within 2 of the boundary. A margin of -0.05 costs about a point.
A hook applied the codec's errors to some layers or heads only, and multiplied them. Reversing their sign separates a bias from noise.

## Cause

| 36 prompts of 4,000 tokens; standard errors are 0.015 | Margin |
| --- | --- |
| The control; 0.7.0's calibration | +0.026; +0.055 |
| All errors; reversed | -0.065; **+0.060** |
| Keys; values | -0.001; -0.048 |
| Layers 0 to 2; 3 to 14; 15 to 29 | -0.059; +0.032; -0.022 |

So most of the loss was a bias. Nearly all of it came from one head of layer 1's values, whose errors moved margins 20 times as much, in variance, as another layer's.
State in the first layers depends mostly on the token, so every prompt gets the same errors. More prompts do not average them out, and **the confidence intervals omit that part**.
A fit with a slightly different step has another bias. 0.7.0's was favorable, and only for the benchmark's four-digit codes. The text set `other-facts` therefore has other words and languages.

## Options

Sixty prompts of 4,000 tokens, 36 of them from the held-out set. Standard errors are 0.013. Each row is a whole design.

| Design | Bytes | Margin |
| --- | --- | --- |
| Before | 3,330 | -0.082 |
| Values weighted by the measured coherence of their errors (commit "Weight values by the coherence of their rounding errors"), on 24 of the prompts | 3,371 | -0.052 |
| The same, and layer 1's values times 12 | 3,437 | -0.031 |
| That without leaning toward 0 | 3,620 | -0.030 |
| **Layers 0 to 3 times 8, 8, 4 and 2,** and `MIN_BLOCK_BITS` 0.4 instead of 0.45; three fits | 3,321 to 3,351 | -0.022, -0.025, -0.004 |
| The first of them, with each head's shrinkage undone (commit "Undo the shrinkage of rounded state") | 3,352 | -0.038 |
| The first, with values times 1.02; keys times 1.02 | 3,355; 3,351 | +0.024; +0.167 |

- Coherence found layer 0, with a factor of 5 to 7, but gave layer 1 only 1.3. Constants do more with 200 fewer lines. They come from one model.
- The best of the three fits had -0.030 on further prompts, like the first. Choosing a fit gains nothing.
- What remained was mostly noise: errors times 2 and -2 in the keys gave -0.034 and -0.041. Noise in scores flattens the mean attention like a higher temperature.
  **Keys are therefore scaled by 1.003,** which offsets -0.03 by the last row's slope. This compensates for the loss, and does not remove the noise: a larger gain would beat uncoded state, with a higher divergence.
- That fit's check had one position with a divergence of 1.9, which alone selected a step with 12 % more bytes. The check now omits each text's worst position.

## Result

Changes of recall in points, with 95 % intervals. `other-facts` is `--text-set other-facts --recall-cases 60`. It chose no constant, but its result without the gain was known when we added the gain.

| SmolLM2-135M | 3,696 held-out facts; uncoded 67.0 % | 2,880 other facts; uncoded 40.7 % |
| --- | --- | --- |
| Before, on the first 2,304 | -1.2 ± 1.0 | |
| Finer first layers | -0.8 ± 0.8 | -1.2 ± 1.1 |
| **With the keys' gain** | **-0.3 ± 0.9** | **-0.4 ± 1.0** |
| The control | +0.3 ± 1.0, on the first 2,304 | +0.3 ± 1.0 |
| 0.7.0's calibration on this backend | +0.7 ± 0.8 | -0.5 ± 1.1 |
| [0.7.0's engine](state-codec.md#quality), whose uncoded state had 67.4 % | -0.3 ± 0.9 | |

On the other facts, the margin is still -0.021 ± 0.014, so a loss of about 0.3 points is real. Of 3,120 tools, 0.2 ± 0.9 points fewer are recalled.

| Held-out texts; the control is in parentheses | Bytes before / now | KL before | Without the gain | Now |
| --- | --- | --- | --- | --- |
| English | 3,384 / 3,408 | 0.0107 | 0.0096 | 0.0097 (0.0057) |
| Code | 3,447 / 3,475 | 0.0099 | 0.0093 | 0.0095 (0.0055) |
| Other Latin scripts | 3,451 / 3,486 | 0.0105 | 0.0100 | 0.0104 (0.0071) |
| Non-Latin scripts | 3,581 / **3,611** | 0.0085 | 0.0077 | 0.0082 (0.0054) |

The command gave this file with AVX2 and, apart from the gain, with AVX-512. Granite had no loss, and keeps the calibration of the earlier method.

Non-Latin scripts exceed the aim of 3,600 bytes by 0.3 %, and by 0.8 % in a later run (3,630). We left that: another step size changes the fingerprint, and spends the margin by which recall only just holds.
