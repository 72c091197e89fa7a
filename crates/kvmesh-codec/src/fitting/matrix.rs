//! Linear algebra whose results are the same on every CPU. Libraries choose their kernels, and so
//! their summation order and their use of FMA, at run time.

use std::ops::{Index, IndexMut, Range};

const MAX_JACOBI_SWEEPS: usize = 30;

/// Row-major.
#[derive(Clone, Debug)]
pub struct Matrix {
    row_count: usize,
    column_count: usize,
    elements: Vec<f64>,
}

impl Index<usize> for Matrix {
    type Output = [f64];

    fn index(&self, row: usize) -> &[f64] {
        &self.elements[row * self.column_count..][..self.column_count]
    }
}

impl IndexMut<usize> for Matrix {
    fn index_mut(&mut self, row: usize) -> &mut [f64] {
        &mut self.elements[row * self.column_count..][..self.column_count]
    }
}

impl Matrix {
    pub fn from_fn(
        row_count: usize,
        column_count: usize,
        mut get_element: impl FnMut(usize, usize) -> f64,
    ) -> Self {
        let mut elements = Vec::with_capacity(row_count * column_count);
        for row in 0..row_count {
            elements.extend((0..column_count).map(|column| get_element(row, column)));
        }
        Self {
            row_count,
            column_count,
            elements,
        }
    }

    pub fn zeros(row_count: usize, column_count: usize) -> Self {
        Self::from_fn(row_count, column_count, |_, _| 0.0)
    }

    pub fn identity(size: usize) -> Self {
        Self::from_fn(size, size, |row, column| f64::from(row == column))
    }

    pub fn row_count(&self) -> usize {
        self.row_count
    }

    pub fn get_block(&self, rows: Range<usize>, columns: Range<usize>) -> Self {
        Self::from_fn(rows.len(), columns.len(), |row, column| {
            self[rows.start + row][columns.start + column]
        })
    }

    pub fn set_block(&mut self, first_row: usize, first_column: usize, block: &Self) {
        for row in 0..block.row_count {
            self[first_row + row][first_column..][..block.column_count]
                .copy_from_slice(&block[row]);
        }
    }

    pub fn transpose(&self) -> Self {
        Self::from_fn(self.column_count, self.row_count, |row, column| {
            self[column][row]
        })
    }

    pub fn scale(&self, factor: f64) -> Self {
        Self::from_fn(self.row_count, self.column_count, |row, column| {
            factor * self[row][column]
        })
    }

    pub fn add_scaled(&mut self, factor: f64, other: &Self) {
        assert_eq!(self.elements.len(), other.elements.len());
        add_scaled_row(&mut self.elements, factor, &other.elements);
    }

    pub fn multiply(&self, other: &Self) -> Self {
        let mut product = Self::zeros(self.row_count, other.column_count);
        product.add_product(1.0, self, other);
        product
    }

    /// Adds `factor * left * right`.
    pub fn add_product(&mut self, factor: f64, left: &Self, right: &Self) {
        assert_eq!(left.column_count, right.row_count);
        assert_eq!(
            [self.row_count, self.column_count],
            [left.row_count, right.column_count]
        );
        for row in 0..left.row_count {
            for (index, element) in left[row].iter().enumerate() {
                add_scaled_row(&mut self[row], factor * element, &right[index]);
            }
        }
    }

    /// Returns the lower triangular `L` with `L * Lᵀ = self`. Where rounding errors have made `self`
    /// indefinite, it acts as if the diagonal were larger.
    pub fn factor_cholesky(&self) -> Self {
        let mut lower = Self::zeros(self.row_count, self.row_count);
        for row in 0..self.row_count {
            for column in 0..=row {
                let products = lower[row][..column].iter().zip(&lower[column]);
                let rest =
                    self[row][column] - products.map(|(left, right)| left * right).sum::<f64>();
                lower[row][column] = if column < row {
                    rest / lower[column][column]
                } else {
                    rest.max(1e-9 * self[row][row].abs() + 1e-30).sqrt()
                };
            }
        }
        lower
    }

    /// Returns `self⁻¹ * right` for a lower triangular `self`.
    pub fn solve_lower(&self, right: &Self) -> Self {
        let (mut solution, width) = (right.clone(), right.column_count);
        for row in 0..self.row_count {
            let (solved_rows, rest) = solution.elements.split_at_mut(row * width);
            for (solved_row, element) in solved_rows.chunks(width).zip(&self[row]) {
                add_scaled_row(&mut rest[..width], -element, solved_row);
            }
            (rest[..width].iter_mut()).for_each(|element| *element /= self[row][row]);
        }
        solution
    }

    pub fn invert_lower(&self) -> Self {
        self.solve_lower(&Self::identity(self.row_count))
    }

    /// For a positive definite matrix.
    pub fn compute_log2_determinant(&self) -> f64 {
        let lower = self.factor_cholesky();
        (0..self.row_count)
            .map(|row| 2.0 * libm::log2(lower[row][row]))
            .sum()
    }

    /// Returns a symmetric matrix's eigenvalues in decreasing order, and its eigenvectors as rows.
    pub fn decompose_symmetric(&self) -> (Vec<f64>, Self) {
        let (size, mut matrix) = (self.row_count, self.clone());
        let mut vectors = Self::identity(size);
        for _ in 0..MAX_JACOBI_SWEEPS {
            let mut has_rotated = false;
            for (low, high) in (0..size).flat_map(|high| (0..high).map(move |low| (low, high))) {
                let (coupling, diagonal) =
                    (matrix[low][high], [matrix[low][low], matrix[high][high]]);
                if coupling.abs() <= 1e-9 * (diagonal[0].abs() + diagonal[1].abs()) {
                    continue;
                }
                has_rotated = true;
                let ratio = (diagonal[1] - diagonal[0]) / (2.0 * coupling);
                let tangent = ratio.signum() / (ratio.abs() + (ratio * ratio + 1.0).sqrt());
                let cosine = (tangent * tangent + 1.0).sqrt().recip();
                vectors.rotate_rows(low, high, cosine, tangent * cosine);
                matrix.rotate_rows(low, high, cosine, tangent * cosine);
                matrix[low][low] = diagonal[0] - tangent * coupling;
                matrix[high][high] = diagonal[1] + tangent * coupling;
                (matrix[low][high], matrix[high][low]) = (0.0, 0.0);
                for row in 0..size {
                    (matrix[row][low], matrix[row][high]) = (matrix[low][row], matrix[high][row]);
                }
            }
            if !has_rotated {
                break;
            }
        }
        let mut order: Vec<_> = (0..size).collect();
        order.sort_by(|&left, &right| matrix[right][right].total_cmp(&matrix[left][left]));
        (
            order.iter().map(|&index| matrix[index][index]).collect(),
            Self::from_fn(size, size, |row, column| vectors[order[row]][column]),
        )
    }

    fn rotate_rows(&mut self, low: usize, high: usize, cosine: f64, sine: f64) {
        let width = self.column_count;
        let (head, tail) = self.elements.split_at_mut(high * width);
        for (left, right) in head[low * width..][..width].iter_mut().zip(tail) {
            (*left, *right) = (
                cosine * *left - sine * *right,
                sine * *left + cosine * *right,
            );
        }
    }
}

fn add_scaled_row(output: &mut [f64], factor: f64, row: &[f64]) {
    for (output, element) in output.iter_mut().zip(row) {
        *output += factor * element;
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn assert_close(actual: &Matrix, expected: &Matrix) {
        for (actual, expected) in actual.elements.iter().zip(&expected.elements) {
            assert!((actual - expected).abs() < 1e-6, "{actual} != {expected}");
        }
    }

    #[test]
    fn decompositions_reproduce_the_matrix() {
        let mut rng = StdRng::seed_from_u64(1);
        let root = Matrix::from_fn(20, 30, |_, _| rng.random_range(-1.0..1.0));
        let matrix = root.multiply(&root.transpose());

        let lower = matrix.factor_cholesky();
        assert_close(&lower.multiply(&lower.transpose()), &matrix);
        assert_close(
            &lower.invert_lower().multiply(&lower),
            &Matrix::identity(20),
        );

        let (values, vectors) = matrix.decompose_symmetric();
        assert!(values.is_sorted_by(|left, right| left >= right));
        let scaled = Matrix::from_fn(20, 20, |row, column| values[row] * vectors[row][column]);
        assert_close(&vectors.transpose().multiply(&scaled), &matrix);
        let expected: f64 = values.iter().map(|value| value.log2()).sum();
        assert!((matrix.compute_log2_determinant() - expected).abs() < 1e-6);
    }
}
