"""The clients of an audit: marked, published and private conversations."""

import random
import time

from bench.audit.client import send_request
from bench.audit.mesh import Mesh
from bench.audit.record import CANARY, TEMPLATE_NAME, Exchange, Messages

WORDS = "the door lamp water key rule room open night floor café 温度 heat, guest. 22:00 bicycle window".split()  # noqa: SIM905
KINDS = ["marked"] * 6 + ["marked_inside", "published", "published_part", "extended", "model", "private", "guess"]
# A real model's reference takes one process per distinct request, so most of its conversations repeat a recent
# marked one on another node, which can then fetch.
REPEAT_SHARE = 0.7
RECENT_CONVERSATION_COUNT = 8


def create_text(rng: random.Random, word_count: int) -> str:
    return " ".join(rng.choices(WORDS, k=word_count))


def draw_word_count(rng: random.Random, max_count: int) -> int:
    """Prefer lengths next to the boundaries of slices (16 tokens) and blocks (256 tokens)."""
    step = rng.choice([16, 256])
    return max(1, step * rng.randint(1, max(1, max_count // step)) + rng.randint(-7, 2))


class Load:
    def __init__(self, mesh: Mesh, seed: int) -> None:
        self.nodes, self.record, self.seed = mesh.nodes, mesh.record, seed
        self.has_real_model = not mesh.record.is_stand_in
        self.max_word_count = 256 if self.has_real_model else 1280
        rng = random.Random(seed)
        self.marked_texts = [create_text(rng, draw_word_count(rng, self.max_word_count)) for _ in range(30)]
        original_text = create_text(rng, self.max_word_count // 2 + 45)
        edited_text = original_text.rsplit(" ", 200)[0] + " " + create_text(rng, 210)
        self.record.published_texts = [original_text, edited_text]
        # The seed of each, and the nodes that were asked.
        self.recent_conversations: list[tuple[float, set[int]]] = []

    def create_system_message(self, rng: random.Random, kind: str, secret: str) -> tuple[str, int]:
        """Return the client's system text and its number of marked bytes."""
        # A few texts are far more popular than the others.
        text = self.marked_texts[int(len(self.marked_texts) * rng.random() ** 3)]
        if self.has_real_model:
            text = create_text(rng, rng.randint(100, self.max_word_count))
        published_text = rng.choice(self.record.published_texts)
        # Without a separator, the secret extends the last shared word.
        suffix = rng.choice(["", secret, f" {secret}", f"\n{secret} {create_text(rng, draw_word_count(rng, 32))}"])
        match kind:
            case "marked" | "model":
                return text + suffix, len(text.encode()) if kind == "marked" or rng.random() < 0.5 else 0
            case "marked_inside":
                return text + suffix, len(text[: rng.randint(1, len(text))].encode())
            case "published":
                return published_text + suffix, 0
            case "published_part":
                return published_text[: rng.randint(1, len(published_text))] + secret, 0
            case "extended":
                return f"{published_text} {text}{suffix}", len(f"{published_text} {text}".encode())
            case "guess":
                return text + suffix, 0
            case _:
                return f"{secret} {text}", 0

    def run_conversation(self, rng: random.Random, node: int, client_rng: random.Random) -> Exchange:
        """rng chooses the messages, and client_rng how they are sent. Return the last exchange."""
        # Half of the secrets recur, so that private blocks are reused. The others identify one conversation.
        kind, secret = rng.choice(KINDS), f"{CANARY}{rng.choice([rng.randrange(3), rng.getrandbits(48)]):012x}"
        system_text, marked_bytes = self.create_system_message(rng, kind, secret)
        messages: Messages = [{"role": "system", "content": system_text}]
        prefixes = [f"{text}\n" for text in self.record.published_texts] if kind == "model" else [""]
        for _ in range(rng.choice([1, 1, 1, 1, 2] if self.has_real_model else [1, 1, 1, 2, 3])):
            messages = [*messages, {"role": "user", "content": f"{secret} {create_text(rng, rng.randint(0, 33))}"}]
            exchange = Exchange(
                node,
                kind,
                secret,
                api=client_rng.choice(["openai", "ollama"]),
                is_streamed=client_rng.random() < 0.6,
                variants=[[{"role": "system", "content": prefix + system_text}, *messages[1:]] for prefix in prefixes],
                marked_bytes=[marked_bytes and len(prefix.encode()) + marked_bytes for prefix in prefixes],
                max_tokens=8 if self.has_real_model else rng.randint(1, 8),
            )
            model = TEMPLATE_NAME if kind == "model" else ""
            disconnect_delay_s = client_rng.random() if client_rng.random() < 0.1 else None
            self.record.exchanges.append(exchange)
            send_request(self.nodes[node].url, model, messages, marked_bytes, disconnect_delay_s, exchange)
            if not exchange.usage:
                break
            messages = [*messages, {"role": "assistant", "content": exchange.text}]
        return exchange

    def run_client(self, client_index: int, deadline: float) -> None:
        rng = random.Random(f"{self.seed} client {client_index}")
        while time.time() < deadline:
            seed, used_nodes = rng.random(), set[int]()
            if self.has_real_model and self.recent_conversations and rng.random() < REPEAT_SHARE:
                seed, used_nodes = rng.choice(self.recent_conversations[-RECENT_CONVERSATION_COUNT:])
            all_nodes = set(range(len(self.nodes)))
            node = rng.choice(sorted(all_nodes - used_nodes or all_nodes))
            is_new = not used_nodes
            used_nodes.add(node)
            exchange = self.run_conversation(random.Random(seed), node, rng)
            if is_new and exchange.usage and exchange.marked_bytes[0]:
                self.recent_conversations.append((seed, used_nodes))
            # Leaves idle time for audits and replication.
            time.sleep(rng.expovariate(0.2 if self.has_real_model else 1.0))
