# H43: once long prompts fill the queue, every short prompt gets a 429

**Fixed.** The scheduler lets a short prompt overtake long ones, but three limits before it counted all requests alike: the API's count, its memory, and the node's queue.

A prompt is short if it has at most one block to compute, which only the node knows: a voice command has 25 KB, nearly all of them cached. So the node counts a short prompt only against other short ones,
the API has room for both kinds, and a long prompt is refused if it would leave less than a twelfth of the memory for waiting requests.

Rejected: evicting the last long prompt, whose stream may already have its status 200; and classifying by the body's size, which makes every command with tools long.
