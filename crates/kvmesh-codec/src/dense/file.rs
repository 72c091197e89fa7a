//! Reads a calibration file of version 1.

use crate::dense::DenseCodec;
use crate::dense::entropy::{EntropyModel, TableSelection};
use crate::dense::kernel::PANEL_COLUMNS;
use crate::dense::layer::Layer;
use crate::dense::matrix::{DenseMatrix, Matrix};
use crate::dense::symbol_table::{LEVEL_COUNT, MAX_SYMBOL_COUNT, SymbolTable};
use crate::tensors::{Result, TensorReader, reject_tensor};

/// A code takes at most 28 bits, so a record's word count fits into 16 bits.
const MAX_CODES_PER_TOKEN: usize = 1 << 16;
const MAX_CHANNEL_COUNT: usize = 1 << 14;

impl DenseCodec {
    pub fn parse(file: &TensorReader) -> Result<Self> {
        let (channel_count, layer_count) = (file.count_rows("0.means")?, file.count_layers());
        let max_count = MAX_CHANNEL_COUNT.min(MAX_CODES_PER_TOKEN / layer_count);
        if !(1..=max_count).contains(&channel_count) || channel_count % PANEL_COLUMNS != 0 {
            let requirement = format!("a multiple of {PANEL_COLUMNS} channels, up to {max_count}");
            return reject_tensor("0.means", requirement);
        }
        let tables = file.read_tables()?;
        let selections = (0..layer_count)
            .map(|index| file.read_selection(index, channel_count, tables.len()))
            .collect::<Result<_>>()?;
        Ok(Self {
            channel_count,
            layers: (0..layer_count)
                .map(|index| file.read_layer(index, channel_count))
                .collect::<Result<_>>()?,
            entropy_model: EntropyModel { tables, selections },
        })
    }
}

impl TensorReader<'_> {
    /// Zeros follow the last symbol of each table.
    fn read_tables(&self) -> Result<Vec<SymbolTable>> {
        let shape = [self.count_rows("frequencies")?, MAX_SYMBOL_COUNT];
        let create_table = |row: &[i32]| {
            let frequencies: Option<Vec<u16>> = (row.iter())
                .take_while(|&&frequency| frequency != 0)
                .map(|&frequency| frequency.try_into().ok())
                .collect();
            SymbolTable::new(&frequencies?)
        };
        let rows = self.read_elements("frequencies", &shape)?;
        match rows.chunks(MAX_SYMBOL_COUNT).map(create_table).collect() {
            Some(tables) => Ok(tables),
            None => reject_tensor("frequencies", "rows that add up to 4096".into()),
        }
    }

    fn read_selection(
        &self,
        index: usize,
        channel_count: usize,
        table_count: usize,
    ) -> Result<TableSelection> {
        let name = format!("{index}.table_indexes");
        let table_indexes = self.read_bytes::<u8>(&name, &[channel_count, LEVEL_COUNT])?;
        if (table_indexes.iter()).any(|&index| usize::from(index) >= table_count) {
            return reject_tensor(&name, format!("values below {table_count}"));
        }
        let name = format!("{index}.level_thresholds");
        Ok(TableSelection {
            level_thresholds: self.read_elements(&name, &[LEVEL_COUNT - 1])?,
            table_indexes: table_indexes.as_chunks().0.to_vec(),
        })
    }

    fn read_layer(&self, index: usize, size: usize) -> Result<Layer> {
        let read_matrix = |name: &str| {
            let shape = [size / PANEL_COLUMNS, size / 2, PANEL_COLUMNS, 2];
            Result::Ok(Matrix::Dense(DenseMatrix {
                weights: self.read_bytes::<i8>(&format!("{index}.{name}.weights"), &shape)?,
                scales: self.read_elements(&format!("{index}.{name}.scales"), &[size])?,
            }))
        };
        let step_name = format!("{index}.step");
        let (analysis, synthesis) = if self.has_tensor(&step_name) {
            let step = self.read_elements::<f32>(&step_name, &[1])?[0];
            (Matrix::Scalar(step.recip()), Matrix::Scalar(step))
        } else {
            (read_matrix("analysis")?, read_matrix("synthesis")?)
        };
        let has_predictor = self.has_tensor(&format!("{index}.predictor.weights"));
        Ok(Layer {
            means: self.read_elements(&format!("{index}.means"), &[size])?,
            units: self.read_elements(&format!("{index}.units"), &[size])?,
            predictor: has_predictor
                .then(|| read_matrix("predictor"))
                .transpose()?,
            analysis,
            synthesis,
        })
    }
}
