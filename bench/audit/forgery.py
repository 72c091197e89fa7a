"""Replaces a stopped node's shared state with wrong state under its own valid signature, as its household could."""

from pathlib import Path

from blake3 import blake3
from nacl.signing import SigningKey

from bench.audit.file_checks import get_block_payload, list_block_files

KEY_BYTES = 32
# The magic number, the format version and the header's length.
PREFIX_BYTES = 8
SIGNATURE_CONTEXT = b"\x12kvmesh signature 1\x0cblock header"
# No signer and no unrecorded source: the node takes the block for its own computation.
LOCAL_PROVENANCE = bytes(2)


def find_signing_key(data_directory: Path, node_id: str) -> SigningKey:
    content = (data_directory / "identity/credentials").read_bytes()
    keys = (SigningKey(content[offset : offset + KEY_BYTES]) for offset in range(len(content) - KEY_BYTES + 1))
    return next(key for key in keys if bytes(key.verify_key).hex() == node_id)


def read_varint(content: bytes, offset: int) -> tuple[int, int]:
    """Return the LEB128 value at offset, and the offset after it."""
    if content[offset] < 0x80:
        return content[offset], offset + 1
    high_bits, end = read_varint(content, offset + 1)
    return high_bits << 7 | content[offset] & 0x7F, end


def forge_block(content: bytes, key: SigningKey) -> bytes:
    """Return the block file with the last byte of every slice incremented."""
    # The fingerprint, the key and the parent precede the index, the token count, the scope and the slice count.
    offset = PREFIX_BYTES + 3 * KEY_BYTES
    for _ in range(4):
        slice_count, offset = read_varint(content, offset)
    header, payload, start = content[PREFIX_BYTES:offset], bytearray(get_block_payload(content)), 0
    for _ in range(slice_count):
        length, digest_offset = read_varint(content, offset)
        end = start + length
        payload[end - 1] = (payload[end - 1] + 1) % 256
        header += content[offset:digest_offset] + blake3(bytes(payload[start:end])).digest()
        offset, start = digest_offset + KEY_BYTES, end
    signature = key.sign(blake3(SIGNATURE_CONTEXT + header).digest()).signature
    header += bytes(key.verify_key) + bytes([len(signature)]) + signature
    # Releases up to 0.4.0 wrote format version 1, which has no provenance.
    if content[4] > 1:
        header += LOCAL_PROVENANCE + blake3(LOCAL_PROVENANCE).digest()
    return content[: PREFIX_BYTES - 2] + len(header).to_bytes(2, "little") + header + payload


def forge_shared_blocks(node_directory: Path, node_id: str) -> None:
    key = find_signing_key(node_directory / "data", node_id)
    for path in list_block_files(node_directory):
        if "-shared-" in path.name:
            path.write_bytes(forge_block(path.read_bytes(), key))
    # The node finds the honest signers wrong, and would not send their signatures.
    for path in node_directory.glob("data/state/blocklist*"):
        path.unlink()
