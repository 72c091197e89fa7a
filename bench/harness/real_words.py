"""English text in which every word is one token of the real model, as it is for the stand-in."""

import random
import re
from pathlib import Path

import gguf

# From the Debian package vim-runtime.
CORPUS_DIRECTORY = Path("/usr/share/vim/vim90/doc")


class WordSource:
    def __init__(self, model_path: Path) -> None:
        vocabulary = set(gguf.GGUFReader(model_path).fields["tokenizer.ggml.tokens"].contents())
        corpus = "".join(path.read_text(errors="replace") for path in sorted(CORPUS_DIRECTORY.glob("usr_*.txt")))
        # Byte-level BPE writes a leading space as U+0120.
        self.words = [word for word in re.findall(r"[A-Za-z]+", corpus) if f"\u0120{word}" in vocabulary]

    def select_words(self, text_id: str, word_count: int) -> list[str]:
        start = random.Random(text_id).randrange(len(self.words) - word_count)
        return self.words[start : start + word_count]
