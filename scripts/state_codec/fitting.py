"""Fits the codec's transforms and symbol tables to a model's statistics."""

import torch
from torch import Tensor

from state_codec.statistics import Statistics

FORMAT_VERSION = 1
PANEL_COLUMNS = 16
LEVEL_COUNT = 16
TABLE_COUNT = 48
TABLES_PER_OCTAVE = 4
MIN_DEVIATION = 1 / 32
FREQUENCY_SUM = 1 << 12
MAX_TABLE_CODE = 127
# The weight of recall in the error metric.
QUOTATION_SHARE = 0.8
# The resolution of the 16-bit state, relative to one channel's quantizer step.
MAX_UNITS_PER_STEP = 64
# The rest of the 16-bit range is for text with larger values than the calibration's.
MAX_CALIBRATED_VALUE = 12_000


def compute_metrics(statistics: Statistics, divergence: float) -> Tensor:
    """Return each layer's error metric, scaled so that unit steps give an estimated KL of `divergence`."""
    variances = torch.stack([state.float().var(0) for state in statistics.states])
    text, quotation = statistics.text_fisher, statistics.quotation_fisher
    text_weight, quotation_weight = ((fisher.diagonal(0, 1, 2) * variances).sum() for fisher in (text, quotation))
    fisher = torch.lerp(text, quotation * text_weight / quotation_weight, QUOTATION_SHARE)
    # Shrinkage protects the directions that the calibration text did not use.
    fisher = torch.lerp(fisher, fisher.diagonal(0, 1, 2).diag_embed(), 0.05)
    # Rounding has the variance 1/12 in each channel, and KL is half of the quadratic form.
    return fisher * variances.numel() / (24 * divergence)


def quantize_matrix(name: str, matrix: Tensor, tensors: dict[str, Tensor]) -> Tensor:
    """Add `matrix` to `tensors` in the kernels' 8-bit layout, and return its rounded values."""
    scales = matrix.abs().amax(0).clamp(min=1e-20).float() / 127
    weights = (matrix / scales).round().float()
    panels = weights.reshape(len(weights) // 2, 2, -1, PANEL_COLUMNS).permute(2, 0, 3, 1)
    tensors[f"{name}.weights"], tensors[f"{name}.scales"] = panels.to(torch.int8), scales
    return weights * scales


def fit_transform(
    state: Tensor, previous_state: Tensor | None, metric: Tensor, tensors: dict[str, Tensor]
) -> tuple[Tensor, Tensor]:
    """Return the codes and the rounded state. States are in fixed-point units, with a mean of 0."""
    prediction = torch.zeros(1)
    if previous_state is not None:
        gram = (previous_state.T @ previous_state).double()
        gram.diagonal().mul_(1.003).add_(1)
        predictor = torch.linalg.solve(gram, (previous_state.T @ state).double())
        prediction = previous_state @ quantize_matrix("predictor", predictor, tensors)
    residual = state - prediction
    whitening = torch.linalg.cholesky(metric.double())
    _, basis = torch.linalg.eigh(whitening.T @ residual.T.cov().double() @ whitening)
    synthesis = quantize_matrix("synthesis", (whitening @ basis.flip(1)).inverse(), tensors)
    codes = (residual @ quantize_matrix("analysis", synthesis.double().inverse(), tensors)).round()
    return codes, (prediction + codes @ synthesis).round()


def assign_tables(codes: Tensor, tensors: dict[str, Tensor]) -> Tensor:
    """Choose a table for each level and channel, and return the tables' symbol counts."""
    magnitudes = codes.abs().sum(1)
    ratios = 2 ** ((torch.arange(LEVEL_COUNT) - 6) / 6)
    thresholds = (magnitudes.median() * (ratios[:-1] * ratios[1:]).sqrt()).round()
    levels = torch.bucketize(magnitudes, thresholds, right=True)
    # A rare level has the variances of the whole layer, scaled by its ratio.
    prior_tokens = 100
    energies = (prior_tokens * ratios[:, None] ** 2 * codes.square().mean(0)).index_add(0, levels, codes.square())
    deviations = (energies / (levels.bincount(minlength=LEVEL_COUNT)[:, None] + prior_tokens)).sqrt()
    table_indexes = (TABLES_PER_OCTAVE * (deviations / MIN_DEVIATION).log2()).round().clamp(0, TABLE_COUNT - 1)
    tensors["level_thresholds"], tensors["table_indexes"] = thresholds.int(), table_indexes.T.byte()
    # Symbol 0 is the escape. The others are the codes 0, -1, 1, -2 and so on.
    symbols = torch.where(codes.abs() > MAX_TABLE_CODE, 0, 2 * codes.abs() + (codes >= 0))
    indexes = (256 * table_indexes[levels] + symbols).long()
    return indexes.flatten().bincount(minlength=256 * TABLE_COUNT).reshape(TABLE_COUNT, 256)


def normalize_counts(counts: Tensor) -> Tensor:
    """Return one table's frequencies. The escape replaces the rare symbols at the end."""
    shares = counts * FREQUENCY_SUM / counts.sum().clamp(min=1)
    symbol_count = max(2, int((shares[1:].flip(0).cumsum(0) >= 0.5).sum()) + 1)
    frequencies = torch.zeros(len(counts), dtype=torch.int32)
    frequencies[:symbol_count] = shares[:symbol_count].round().clamp(min=1)
    while excess := int(frequencies.sum()) - FREQUENCY_SUM:
        frequencies[1 + frequencies[1:].argmax()] -= 1 if excess > 0 else -1
    return frequencies


def fit_codec(
    statistics: Statistics, model_digest: bytes, divergence: float, uses_transform: bool
) -> dict[str, Tensor]:
    """Return the tensors of a calibration file."""
    output: dict[str, Tensor] = {}
    counts = torch.zeros(TABLE_COUNT, 256)
    previous_state = None
    for layer, metric in enumerate(compute_metrics(statistics, divergence)):
        state = statistics.states[layer].float()
        means, steps = state.mean(0), metric.diagonal().rsqrt()
        max_steps = ((torch.cat([state, statistics.first_states[layer]]) - means) / steps).abs().max()
        units_per_step = (MAX_CALIBRATED_VALUE / max_steps).clamp(max=MAX_UNITS_PER_STEP)
        units = steps / units_per_step
        tensors = {"means": means, "units": units}
        state = (state - means) / units
        if uses_transform:
            codes, previous_state = fit_transform(state, previous_state, metric * units * units[:, None], tensors)
        else:
            codes, tensors["step"] = (state / units_per_step).round(), units_per_step[None]
        counts += assign_tables(codes, tensors)
        output |= {f"{layer}.{name}": tensor.contiguous() for name, tensor in tensors.items()}
    frequencies = torch.stack([normalize_counts(row) for row in counts])
    lengths = -(frequencies / FREQUENCY_SUM).log2()
    code_bits = (counts * torch.where(frequencies > 0, lengths, lengths[:, :1] + 16)).sum()
    layer_count, token_count, _ = statistics.states.shape
    return output | {
        "format_version": torch.tensor([FORMAT_VERSION], dtype=torch.int32),
        "model_digest": torch.tensor(list(model_digest), dtype=torch.uint8),
        "bytes_per_token": ((code_bits / token_count + 4 * layer_count) / 8).int()[None],
        "frequencies": frequencies,
    }
