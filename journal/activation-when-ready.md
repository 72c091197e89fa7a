# Activating an edit when the boxes are ready

The minutes after an edit are a large part of the tail, because every box computes the new text while residents already use it. Staging avoids that, but took three commands and a timer.
`template publish --when-ready` stages the text, polls the building view, and signs an ordinary publication.

- **The command activates, not the boxes.** Boxes have no trusted clock, and each one deciding by itself would put two texts in effect for minutes. The cost: the computer must stay on. An interruption leaves the text staged.
- **Ready** means 95 % of the boxes that report their state. With more than eight texts, only the popular ones are computed everywhere, so the wait also ends when no box was added for seven minutes plus the text's prefill time.
- **Households' prompts** are private, so no box reports on them. The command waits for two prefills of the rest of the context at the box's measured rate, and at most for the seven minutes of a box's rebuild budget. It adds the preparation of the client profiles ([P200](bugs/P200-rebuild-pays-for-profiles.md)).
- The activation reads the quorum again, and fails if another command has replaced the staged text.
