//! Fits one layer's transforms and predictors, and converts them to fixed point.

use rayon::prelude::*;

use super::covariance::CenteredSample;
use super::predictor::{GroupFit, fit_group, get_channels};
use super::{LayerStatistics, Matrix};
use crate::sparse::entropy::TABLE_DEVIATIONS;
use crate::sparse::file::create_predictors;
use crate::sparse::kernel::{
    BLOCK_BYTES, GROUP_CHANNELS, MAX_BLOCK_WEIGHT, get_block_offset, get_transform_offset,
};
use crate::sparse::layer::{FACTOR_SHIFT, INPUT_SHIFT, Layer, MAX_STEP, Transform};

/// The standard deviation of 16-bit values. They then cover 42 of those, and the predictor's
/// 8-bit inputs cover 5.
const FIXED_POINT_DEVIATION: f64 = 768.0;
/// The predictor's 16-bit sums wrap beyond 8 standard deviations.
const MAX_SUM_DEVIATION: f64 = 4096.0;
/// The norm of a transform's column. Its 32-bit sum then wraps beyond 170 standard deviations.
const COLUMN_NORM: f64 = 16_384.0;

/// What the next layer's predictor needs to know about its inputs.
pub struct PredictorInputs {
    sample: CenteredSample,
    /// By head, from centered values to steps.
    analyses: Vec<Matrix>,
    /// In steps.
    covariance: Matrix,
    /// The fixed-point value of each channel's step.
    units: Vec<f64>,
}

/// `metric_scale` makes a step the unit of length.
pub fn fit_layer(
    statistics: &LayerStatistics,
    metric_scale: f64,
    previous: Option<&PredictorInputs>,
) -> (Layer, PredictorInputs) {
    let sample = CenteredSample::new(&statistics.sample);
    let (size, head_size) = (sample.means.len(), statistics.metrics[0].row_count());
    let value_covariance = sample.compute_covariance(&sample);
    let (mut analyses, mut syntheses): (Vec<_>, Vec<_>) =
        (statistics.metrics.par_iter().enumerate())
            .map(|(head, metric)| {
                let channels = head * head_size..(head + 1) * head_size;
                let covariance = value_covariance.get_block(channels.clone(), channels);
                fit_head(&covariance, &metric.scale(metric_scale))
            })
            .unzip();
    let covariance = transform_covariance(&analyses, &value_covariance, &analyses);
    let (order, fits) = fit_groups(&sample, &analyses, &covariance, previous);

    let rotations: Vec<_> = fits.iter().map(|fit| fit.rotation.clone()).collect();
    for (head, rotations) in rotations.chunks(head_size / GROUP_CHANNELS).enumerate() {
        analyses[head] = multiply_by_blocks(&analyses[head], rotations);
        syntheses[head] = multiply_by_blocks(&syntheses[head].transpose(), rotations).transpose();
    }
    let covariance = transform_covariance(&rotations, &covariance, &rotations);
    let compute_unit = |index: usize| {
        let unit =
            (FIXED_POINT_DEVIATION / covariance[index][index].abs().sqrt()).min(MAX_STEP.into());
        if unit < 1.0 { unit } else { unit.floor() }
    };
    let units: Vec<_> = (0..size).map(compute_unit).collect();
    let compute_gain = |index: usize| {
        let metric = &statistics.metrics[index / head_size];
        let step_variance = (metric_scale * metric[index % head_size][index % head_size]).recip();
        (FIXED_POINT_DEVIATION / (value_covariance[index][index] + step_variance).sqrt()) as f32
    };
    let gains: Vec<_> = (0..size).map(compute_gain).collect();
    let inputs = PredictorInputs {
        sample,
        analyses,
        covariance,
        units,
    };

    let (mut weights, mut factors) = (Vec::new(), vec![0; size]);
    for &group_index in &order {
        let factors = &mut factors[get_channels(group_index)];
        weights.extend(quantize_predictor(
            group_index,
            &fits,
            &inputs,
            previous,
            factors,
        ));
    }
    let (group_indexes, block_counts): (Vec<_>, Vec<_>) = (order.iter())
        .map(|&index| (index as u16, fits[index].sources.len() as u16))
        .unzip();
    let sources = order.iter().flat_map(|&index| &fits[index].sources);
    let residual_variances = fits.iter().flat_map(|fit| &fit.residual_variances);
    let units = &inputs.units;
    let layer = Layer {
        head_size,
        means: inputs.sample.means.clone(),
        analysis: quantize_transform(
            &inputs.analyses,
            |index| f64::from(gains[index]).recip(),
            |index| units[index],
        ),
        synthesis: quantize_transform(&syntheses, |index| units[index].recip(), |_| 1.0),
        gains,
        predictors: create_predictors(&group_indexes, &block_counts, &weights),
        sources: sources.map(|&source| source as u16).collect(),
        weights: weights.into(),
        factors,
        steps: units.iter().map(|unit| unit.max(1.0) as i16).collect(),
        table_indexes: (residual_variances.zip(units))
            .map(|(variance, unit)| find_table(variance.max(0.0).sqrt() * unit.min(1.0)))
            .collect(),
    };
    (layer, inputs)
}

/// Returns the matrix that whitens `metric` and decorrelates the channels, and its inverse.
fn fit_head(covariance: &Matrix, metric: &Matrix) -> (Matrix, Matrix) {
    let whitening = metric.factor_cholesky();
    let covariance = whitening
        .transpose()
        .multiply(covariance)
        .multiply(&whitening);
    let (_, axes) = covariance.decompose_symmetric();
    (
        whitening.multiply(&axes.transpose()),
        axes.multiply(&whitening.invert_lower()),
    )
}

/// Returns the order of coding, and each group's predictor.
fn fit_groups(
    sample: &CenteredSample,
    analyses: &[Matrix],
    covariance: &Matrix,
    previous: Option<&PredictorInputs>,
) -> (Vec<usize>, Vec<GroupFit>) {
    let size = covariance.row_count();
    let group_count = size / GROUP_CHANNELS;
    let mut joint = Matrix::zeros(2 * size, 2 * size);
    joint.set_block(size, size, covariance);
    if let Some(previous) = previous {
        let cross = previous.sample.compute_covariance(sample);
        let cross = transform_covariance(&previous.analyses, &cross, analyses);
        joint.set_block(0, 0, &previous.covariance);
        joint.set_block(0, size, &cross);
        joint.set_block(size, 0, &cross.transpose());
    }
    // Rounding leaves the least relative error in the groups with the most variance.
    let sum_variances = |group| -> f64 {
        get_channels(group)
            .map(|index| covariance[index][index])
            .sum()
    };
    let mut order: Vec<_> = (0..group_count).collect();
    order.sort_by(|&left, &right| sum_variances(right).total_cmp(&sum_variances(left)));
    let fit_target = |target_index| {
        let earlier_indexes = order.iter().take_while(|&&index| index != target_index);
        let candidates = (0..previous.map_or(0, |_| group_count))
            .chain(earlier_indexes.map(|index| group_count + index));
        fit_group(&joint, group_count + target_index, candidates)
    };
    let fits = (0..group_count).into_par_iter().map(fit_target).collect();
    (order, fits)
}

/// Returns the group's blocks, and sets its `factors`.
fn quantize_predictor(
    group_index: usize,
    fits: &[GroupFit],
    current: &PredictorInputs,
    previous: Option<&PredictorInputs>,
    factors: &mut [i16],
) -> Vec<u8> {
    let (fit, outputs) = (&fits[group_index], get_channels(group_index));
    let convert_block = |(index, &source): (usize, &usize)| {
        let block = fit
            .weights
            .get_block(get_channels(index), 0..GROUP_CHANNELS);
        let block = block.multiply(&fit.rotation);
        let (block, units) = match source.checked_sub(fits.len()) {
            Some(source) => (
                fits[source].rotation.transpose().multiply(&block),
                &current.units[get_channels(source)],
            ),
            None => (
                block,
                &previous.expect("a source's layer exists").units[get_channels(source)],
            ),
        };
        Matrix::from_fn(GROUP_CHANNELS, GROUP_CHANNELS, |input, output| {
            let unit_ratio = current.units[outputs.start + output] / units[input];
            block[input][output] * unit_ratio * f64::from(1 << INPUT_SHIFT)
        })
    };
    let blocks: Vec<_> = fit.sources.iter().enumerate().map(convert_block).collect();
    let mut bytes = vec![0; blocks.len() * BLOCK_BYTES];
    let (max_weight, factor_unit) = (f64::from(MAX_BLOCK_WEIGHT), f64::from(1 << FACTOR_SHIFT));
    for (output, channel) in outputs.enumerate() {
        let deviation = current.covariance[channel][channel].abs().sqrt() * current.units[channel];
        let column =
            (blocks.iter()).flat_map(|block| (0..GROUP_CHANNELS).map(|input| block[input][output]));
        let scale = (column.clone()).fold(deviation / MAX_SUM_DEVIATION, |scale, weight| {
            scale.max(weight.abs() / max_weight)
        });
        factors[output] = ((scale * factor_unit).ceil() as i16).max(1);
        for (index, weight) in column.enumerate() {
            let integer = (weight * factor_unit / f64::from(factors[output])).round();
            let offset = index / GROUP_CHANNELS * BLOCK_BYTES
                + get_block_offset(index % GROUP_CHANNELS, output);
            bytes[offset] = integer.clamp(-max_weight, max_weight) as i8 as u8;
        }
    }
    bytes
}

/// The functions give the factor of each of the layer's input and output channels.
fn quantize_transform(
    matrices: &[Matrix],
    get_input_factor: impl Fn(usize) -> f64,
    get_output_factor: impl Fn(usize) -> f64,
) -> Transform {
    let size = matrices[0].row_count();
    let (mut weights, mut scales) = (vec![0_i16; matrices.len() * size * size], Vec::new());
    for (head, (matrix, weights)) in matrices
        .iter()
        .zip(weights.chunks_mut(size * size))
        .enumerate()
    {
        for output in 0..size {
            let column = (0..size)
                .map(|input| matrix[input][output] * get_input_factor(head * size + input));
            let scale = column
                .clone()
                .map(|weight| weight * weight)
                .sum::<f64>()
                .sqrt()
                / COLUMN_NORM;
            for (input, weight) in column.enumerate() {
                weights[get_transform_offset(input, output, size)] =
                    (weight / scale).round() as i16;
            }
            scales.push((scale * get_output_factor(head * size + output)) as f32);
        }
    }
    let weights = bytemuck::cast_slice::<_, u8>(&weights).to_vec().into();
    Transform { weights, scales }
}

fn find_table(deviation: f64) -> u8 {
    let is_too_small = |pair: &&[f32]| f64::from(pair[0] * pair[1]) < deviation * deviation;
    let index = TABLE_DEVIATIONS.windows(2).filter(is_too_small).count();
    index as u8
}

/// Returns `leftᵀ * covariance * right`, for the block-diagonal matrices with the given blocks.
fn transform_covariance(left: &[Matrix], covariance: &Matrix, right: &[Matrix]) -> Matrix {
    multiply_by_blocks(&multiply_by_blocks(covariance, right).transpose(), left).transpose()
}

/// Multiplies `matrix` by the block-diagonal matrix with `blocks`.
fn multiply_by_blocks(matrix: &Matrix, blocks: &[Matrix]) -> Matrix {
    let (row_count, size) = (matrix.row_count(), blocks[0].row_count());
    let products: Vec<_> = (blocks.par_iter().enumerate())
        .map(|(index, block)| {
            matrix
                .get_block(0..row_count, index * size..(index + 1) * size)
                .multiply(block)
        })
        .collect();
    Matrix::from_fn(row_count, blocks.len() * size, |row, column| {
        products[column / size][row][column % size]
    })
}
