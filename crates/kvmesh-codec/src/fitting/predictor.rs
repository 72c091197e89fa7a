//! Selects the blocks of one group's predictor by orthogonal least squares.

use std::ops::Range;

use super::Matrix;
use crate::sparse::kernel::GROUP_CHANNELS;

/// The bits per token that a block must save. Its products take about a tenth of the time that a
/// mesh link needs for these bits, and state is restored far more often than it is fetched.
/// `journal/sparse-codec.md` has the sizes and times for other values.
const MIN_BLOCK_BITS: f64 = 0.4;
/// Of rounding to integers.
const ROUNDING_VARIANCE: f64 = 1.0 / 12.0;
/// What rounding and clipping an input to 8 bits add, relative to its variance.
const INPUT_ERROR_SHARE: f64 = 0.0005;

pub struct GroupFit {
    pub sources: Vec<usize>,
    /// From the channels of `sources` to those of the group.
    pub weights: Matrix,
    /// Its columns are the principal axes of the residual.
    pub rotation: Matrix,
    /// Along those axes.
    pub residual_variances: Vec<f64>,
}

/// A possible input group, after the removal of what the selected ones explain.
struct Candidate {
    group_index: usize,
    covariance: Matrix,
    target_covariance: Matrix,
    /// The covariance with the orthonormalized selected inputs, one block per source.
    projections: Vec<Matrix>,
}

pub fn get_channels(group_index: usize) -> Range<usize> {
    group_index * GROUP_CHANNELS..(group_index + 1) * GROUP_CHANNELS
}

/// `covariance` is in steps. `target_index` and `candidate_indexes` are groups of its channels.
pub fn fit_group(
    covariance: &Matrix,
    target_index: usize,
    candidate_indexes: impl Iterator<Item = usize>,
) -> GroupFit {
    let get_block = |row, column| covariance.get_block(get_channels(row), get_channels(column));
    let get_input_block = |row, column| {
        let mut block = get_block(row, column);
        for index in (0..GROUP_CHANNELS).filter(|_| row == column) {
            block[index][index] += ROUNDING_VARIANCE + INPUT_ERROR_SHARE * block[index][index];
        }
        block
    };
    let create_candidate = |group_index| Candidate {
        group_index,
        covariance: get_input_block(group_index, group_index),
        target_covariance: get_block(group_index, target_index),
        projections: Vec::new(),
    };
    let mut candidates: Vec<_> = candidate_indexes.map(create_candidate).collect();
    let (mut residual, mut sources) = (get_block(target_index, target_index), Vec::new());
    loop {
        let max_bits = estimate_bits(&residual) - MIN_BLOCK_BITS;
        let options = (candidates.iter().enumerate()).map(|(index, candidate)| {
            (index, estimate_bits(&candidate.reduce_residual(&residual)))
        });
        let Some((index, _)) = options
            .filter(|option| option.1 < max_bits)
            .min_by(|left, right| left.1.total_cmp(&right.1))
        else {
            break;
        };
        let source = candidates.swap_remove(index);
        residual = source.reduce_residual(&residual);
        let lower = source.covariance.factor_cholesky();
        let target_projection = lower.solve_lower(&source.target_covariance);
        let source_projections: Vec<_> = source.projections.iter().map(Matrix::transpose).collect();
        for candidate in &mut candidates {
            let mut block = get_block(source.group_index, candidate.group_index);
            for (left, right) in source_projections.iter().zip(&candidate.projections) {
                block.add_product(-1.0, left, right);
            }
            let projection = lower.solve_lower(&block);
            let transposed = projection.transpose();
            (candidate.covariance).add_product(-1.0, &transposed, &projection);
            (candidate.target_covariance).add_product(-1.0, &transposed, &target_projection);
            candidate.projections.push(projection);
        }
        sources.push(source.group_index);
    }

    sources.sort_unstable();
    let size = sources.len() * GROUP_CHANNELS;
    let (mut gram, mut moments) = (
        Matrix::zeros(size, size),
        Matrix::zeros(size, GROUP_CHANNELS),
    );
    for (row, &source) in (0..).step_by(GROUP_CHANNELS).zip(&sources) {
        moments.set_block(row, 0, &get_block(source, target_index));
        for (column, &other) in (0..).step_by(GROUP_CHANNELS).zip(&sources) {
            gram.set_block(row, column, &get_input_block(source, other));
        }
    }
    let inverse = gram.factor_cholesky().invert_lower();
    let (residual_variances, axes) = residual.decompose_symmetric();
    GroupFit {
        sources,
        weights: inverse.transpose().multiply(&inverse.multiply(&moments)),
        rotation: axes.transpose(),
        residual_variances,
    }
}

impl Candidate {
    /// Returns the covariance of the target's residual with this further input.
    fn reduce_residual(&self, residual: &Matrix) -> Matrix {
        let projection = (self.covariance.factor_cholesky()).solve_lower(&self.target_covariance);
        let mut residual = residual.clone();
        residual.add_product(-1.0, &projection.transpose(), &projection);
        residual
    }
}

/// The entropy of rounded normal residuals, apart from a constant.
fn estimate_bits(covariance: &Matrix) -> f64 {
    let mut covariance = covariance.clone();
    (0..GROUP_CHANNELS).for_each(|index| covariance[index][index] += ROUNDING_VARIANCE);
    covariance.compute_log2_determinant() / 2.0
}
