# W533: Large query and key biases changed a quarter of the greedy tokens

**Found by** an independent test, `models/large_attention_bias`. It adds biases to SmolLM2 that cannot change its attention, of the size that is reported for Qwen2.

**Cause.** The backend rounds each head of queries and keys to 8 bits after a Hadamard transform, so a score's error grows with the product of their norms. llama.cpp keeps f16 per channel.

This is how many of 400 greedy tokens changed in 0.8.0, in one deterministic run each. Any rounding changes 20 to 30.

| Product of the biases' norms, times the attention scale | 1 | 82 | 237 | 512 | 1,003 | 2,047 | 4,012 | 8,188 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Changed tokens | 29 | 25 | 20 | 26 | 32 | 30 | 38 | 113 |

| Option | Verdict |
| --- | --- |
| Keep the rotated key bias out of the cache, and add its product with the query to the scores | Not built. It needs a float product per score in every kernel and a new state format, and does not cover large norm weights |
| Compare a probe's logits with llama.cpp's at the start | Not built. It needs the weights twice, and its result would depend on the CPU |
| **Leave the model to llama.cpp's backend** | Chosen |

**Fix.** `loader/precision.rs` estimates each head's norm from the biases and norm weights, and rejects a scaled product above 1,024. That is a quarter of the first value with a visible effect. The limit of 16 per channel for values is calculated from the rounding step, not measured.

**Cost.** Such a model runs at about half the speed or less, without coded state. No Qwen weights were available, so which published models exceed the limits is not measured.

**Test.** `large_attention_biases_and_norms_are_left_to_llama_cpp`.
