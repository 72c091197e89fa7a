"""Records a model's state on lists and on text that it generates, and the output's sensitivity to that state."""

import random
from dataclasses import dataclass
from pathlib import Path
from string import Template
from typing import Any

import torch
from torch import Tensor
from transformers import AutoModelForCausalLM, AutoTokenizer

SEQUENCE_TOKENS = 896
QUOTATION_COUNT = 8
QUOTATION_TOKENS = 16
# The first tokens attract much of the attention, and are not typical.
SKIPPED_TOKENS = 16
MAX_POSITION = 8192
RANDOM_PROMPT_COUNT = 14
REQUESTS = [
    "Tell a long story about two neighbors.",
    "Explain how a heat pump works.",
    "Write a Python module that parses log files.",
    "Write a formal complaint to an insurance company.",
    "Make a weekly schedule with times, names and phone numbers.",
    "Give me a recipe with exact quantities.",
    "Calculate the compound interest on 2,350 dollars step by step.",
    "Write the instructions for a customer service assistant.",
    "Write a newspaper article about an election.",
    "List the devices of a smart home with their IDs and states as YAML.",
]
# Small models answer requests in English, but continue a text in its own language or format.
TEXT_STARTS = [
    "Die Stadt liegt am Ufer eines breiten Flusses und",
    "La historia de la ciudad comienza en el siglo",
    "Le gouvernement a annoncé mardi que les",
    "Город расположен на берегу широкой реки, и его жители",
    "Вчера вечером мы долго говорили о том, что",
    "这座城市位于一条大河的岸边。当地居民",
    "この町は大きな川のほとりにあり、住民は",
    "تقع المدينة على ضفاف نهر كبير، ويعمل سكانها في",
    "यह शहर एक बड़ी नदी के किनारे बसा है और",
    '{"openapi": "3.0.0", "paths": {"/orders": {"get": {"description": "',
    '[{"id": 1, "name": "',
    "| Date | Item | Price |\n| --- | --- | --- |\n|",
    "#include <stdio.h>\n\nstatic int",
    "Terms and conditions\n\n1.",
]
# To tell similar entries apart, attention uses directions of the keys that prose hardly needs.
ENTRY_FORMATS = [
    '{"type": "function", "function": {"name": "${verb}_$noun", "description": "Use it to $verb $noun $number.", '
    '"parameters": {"type": "object", "properties": {"$adjective": {"type": "boolean"}}}}}',
    '{"name": "${verb}_${adjective}_$noun", "description": "The code to $verb the $adjective $noun is $number."}',
    "- name: $adjective $noun\n  action: $verb\n  value: $number",
    "| $adjective $noun | $verb | $number |",
    "To $verb the $adjective $noun, call extension $number.",
    "def ${verb}_$noun(is_$adjective: bool, limit: int = $number) -> None: ...",
]
ENTRY_WORDS = {
    "verb": ["cancel", "create", "find", "print", "send", "update"],
    "adjective": ["annual", "foreign", "new", "open", "private", "urgent"],
    "noun": ["booking", "contract", "invoice", "message", "order", "report", "ticket"],
}


@dataclass
class Statistics:
    """A layer's channels are its keys before RoPE, in llama.cpp's order, and then its values."""

    states: Tensor  # (layer, token, channel), in f16.
    first_states: Tensor  # (layer, sequence, channel), at position 0.
    text_fisher: Tensor  # (layer, channel, channel), of the text's own predictions.
    quotation_fisher: Tensor  # Of the predictions in later quotations of the text, which test recall.


def load_model(path: Path) -> tuple[Any, Any]:
    model = AutoModelForCausalLM.from_pretrained(path.parent, gguf_file=path.name, dtype=torch.float32)
    if model.config.model_type != "llama":
        raise ValueError(f"{path}: expected the architecture llama, actual {model.config.model_type}")
    tokenizer = AutoTokenizer.from_pretrained(path.parent, gguf_file=path.name, padding_side="left")
    tokenizer.pad_token = tokenizer.eos_token
    return model.requires_grad_(False), tokenizer


def generate_sequences(model: Any, tokenizer: Any) -> list[Tensor]:
    chats = [[{"role": "user", "content": request}] for request in 2 * REQUESTS]
    prompts = tokenizer.apply_chat_template(chats, add_generation_prompt=True, tokenize=False) + TEXT_STARTS
    prompts += [tokenizer.decode(random.randrange(300, len(tokenizer) // 2)) for _ in range(RANDOM_PROMPT_COUNT)]
    batch = tokenizer(prompts, padding=True, return_tensors="pt")
    sequences = model.generate(
        **batch,
        do_sample=True,
        temperature=0.9,
        top_k=0,
        min_new_tokens=SEQUENCE_TOKENS,
        max_new_tokens=SEQUENCE_TOKENS,
        suppress_tokens=tokenizer.all_special_ids,
        pad_token_id=tokenizer.pad_token_id,
    )
    padding_lengths = (1 - batch.attention_mask).sum(1)
    return [row[start : start + SEQUENCE_TOKENS] for row, start in zip(sequences, padding_lengths, strict=True)]


def create_list_sequence(tokenizer: Any, entry_format: str) -> Tensor:
    tokens: list[int] = []
    while len(tokens) < SEQUENCE_TOKENS:
        words = {name: random.choice(choices) for name, choices in ENTRY_WORDS.items()}
        entry = Template(entry_format).substitute(words, number=random.randrange(100_000))
        tokens += tokenizer.encode(entry + "\n", add_special_tokens=not tokens)
    return torch.tensor(tokens[:SEQUENCE_TOKENS])


def draw_positions(token_count: int, max_position: int) -> Tensor:
    """Return positions with random gaps. RoPE makes a key's sensitivity depend on the query's distance."""
    steps = torch.ones(token_count, dtype=torch.long)
    gap_indexes = random.sample(range(4 * SKIPPED_TOKENS, SEQUENCE_TOKENS), 2) + [SEQUENCE_TOKENS]
    steps[gap_indexes] += int(random.random() ** 2 * max(0, max_position - token_count) / len(gap_indexes))
    return steps.cumsum(0) - 1


def join_channels(projections: list[Tensor], head_size: int) -> Tensor:
    """Convert each layer's keys and values, in alternation, to (layer, token, channel)."""
    keys, values = torch.cat(projections[0::2]), torch.cat(projections[1::2])
    # llama.cpp rotates adjacent channels, transformers the two halves of a head.
    keys = keys.unflatten(2, (-1, 2, head_size // 2)).transpose(3, 4).flatten(2)
    return torch.cat([keys, values], 2)[:, :SEQUENCE_TOKENS].detach()


def collect_statistics(model_path: Path) -> Statistics:
    model, tokenizer = load_model(model_path)
    sequences = generate_sequences(model, tokenizer)
    sequences += [create_list_sequence(tokenizer, entry_format) for entry_format in ENTRY_FORMATS]
    projections: list[Tensor] = []
    for layer in model.model.layers:
        for module in (layer.self_attn.k_proj, layer.self_attn.v_proj):
            module.register_forward_hook(lambda _module, _input, output: projections.append(output.requires_grad_()))
    states = []
    fishers = [torch.zeros(1), torch.zeros(1)]
    for sequence in sequences:
        starts = random.sample(range(SKIPPED_TOKENS, SEQUENCE_TOKENS - 4 * QUOTATION_TOKENS), QUOTATION_COUNT)
        tokens = torch.cat([sequence, *(sequence[start : start + QUOTATION_TOKENS] for start in starts)])[None]
        positions = draw_positions(tokens.shape[1], min(MAX_POSITION, model.config.max_position_embeddings))
        projections.clear()
        # Without a mask, transformers would take each gap for the start of another sequence.
        hidden = model.model(tokens, torch.ones_like(tokens), positions[None]).last_hidden_state[0]
        # A random logit gradient whose covariance is the softmax's Fisher matrix, diag(p) - p p^T.
        probabilities = model.lm_head(hidden.detach()).softmax(1)
        noise = probabilities.sqrt() * torch.randn_like(probabilities)
        hidden_gradient = (noise - probabilities * noise.sum(1, keepdim=True)) @ model.lm_head.weight
        is_text = (torch.arange(len(hidden)) < SEQUENCE_TOKENS)[:, None]
        for index, mask in enumerate((is_text, ~is_text)):
            gradients = torch.autograd.grad(hidden, projections, hidden_gradient * mask, retain_graph=True)
            rows = join_channels(list(gradients), model.config.head_dim)[:, SKIPPED_TOKENS:]
            fishers[index] = fishers[index] + rows.mT @ rows / (rows.shape[1] * len(sequences))
        states.append(join_channels(projections, model.config.head_dim).half())
    first_states = torch.stack([state[:, 0] for state in states], 1)
    return Statistics(torch.cat([state[:, SKIPPED_TOKENS:] for state in states], 1), first_states, *fishers)
