//! Calibration files, which `scripts/calibrate_codec.py` writes in the safetensors format.

use bytes::Bytes;
use safetensors::{Dtype, SafeTensorError, SafeTensors};

use crate::Codec;
use crate::entropy::{EntropyModel, TableSelection};
use crate::kernel::PANEL_COLUMNS;
use crate::layer::Layer;
use crate::matrix::{DenseMatrix, Matrix};
use crate::symbol_table::{LEVEL_COUNT, MAX_SYMBOL_COUNT, SymbolTable};

const FORMAT_VERSION: i32 = 1;
/// A code takes at most 28 bits, so a record's word count fits into 16 bits.
const MAX_CODES_PER_TOKEN: usize = 1 << 16;
const MAX_CHANNEL_COUNT: usize = 1 << 14;

#[derive(Debug, thiserror::Error)]
pub enum CalibrationError {
    #[error(transparent)]
    Container(#[from] SafeTensorError),
    #[error("tensor {name} must have {requirement}")]
    InvalidTensor { name: String, requirement: String },
}

type Result<T> = std::result::Result<T, CalibrationError>;

fn reject_tensor<T>(name: &str, requirement: String) -> Result<T> {
    let name = name.into();
    Err(CalibrationError::InvalidTensor { name, requirement })
}

impl Codec {
    /// Parses a calibration file. The matrices stay in `content`, without a copy.
    pub fn parse(content: &Bytes) -> Result<Self> {
        let tensors = SafeTensors::deserialize(content)?;
        let file = File { content, tensors };
        if file.read_integers("format_version", &[1])? != [FORMAT_VERSION] {
            return reject_tensor("format_version", format!("the value {FORMAT_VERSION}"));
        }
        let channel_count = file.count_rows("0.means")?;
        let layer_indexes = (0..).take_while(|index| file.has_tensor(&format!("{index}.means")));
        let max_count = MAX_CHANNEL_COUNT.min(MAX_CODES_PER_TOKEN / layer_indexes.clone().count());
        if !(1..=max_count).contains(&channel_count) || channel_count % PANEL_COLUMNS != 0 {
            let requirement = format!("a multiple of {PANEL_COLUMNS} channels, up to {max_count}");
            return reject_tensor("0.means", requirement);
        }
        let tables = file.read_tables()?;
        let selections = (layer_indexes.clone())
            .map(|index| file.read_selection(index, channel_count, tables.len()))
            .collect::<Result<_>>()?;
        let model_digest = file.read_bytes("model_digest", Dtype::U8, &[32])?;
        Ok(Self {
            model_digest: model_digest.as_chunks().0[0],
            bytes_per_token: file.read_integers("bytes_per_token", &[1])?[0].max(1) as usize,
            channel_count,
            layers: layer_indexes
                .map(|index| file.read_layer(index, channel_count))
                .collect::<Result<_>>()?,
            entropy_model: EntropyModel { tables, selections },
        })
    }
}

struct File<'a> {
    content: &'a Bytes,
    tensors: SafeTensors<'a>,
}

impl File<'_> {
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
        let rows = self.read_integers("frequencies", &shape)?;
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
        let table_indexes = self.read_bytes(&name, Dtype::U8, &[channel_count, LEVEL_COUNT])?;
        if (table_indexes.iter()).any(|&index| usize::from(index) >= table_count) {
            return reject_tensor(&name, format!("values below {table_count}"));
        }
        let name = format!("{index}.level_thresholds");
        Ok(TableSelection {
            level_thresholds: self.read_integers(&name, &[LEVEL_COUNT - 1])?,
            table_indexes: table_indexes.as_chunks().0.to_vec(),
        })
    }

    fn read_layer(&self, index: usize, size: usize) -> Result<Layer> {
        let read_matrix = |name: &str| {
            let shape = [size / PANEL_COLUMNS, size / 2, PANEL_COLUMNS, 2];
            Result::Ok(Matrix::Dense(DenseMatrix {
                weights: self.read_bytes(&format!("{index}.{name}.weights"), Dtype::I8, &shape)?,
                scales: self.read_floats(&format!("{index}.{name}.scales"), size)?,
            }))
        };
        let step_name = format!("{index}.step");
        let (analysis, synthesis) = if self.has_tensor(&step_name) {
            let step = self.read_floats(&step_name, 1)?[0];
            (Matrix::Scalar(step.recip()), Matrix::Scalar(step))
        } else {
            (read_matrix("analysis")?, read_matrix("synthesis")?)
        };
        let has_predictor = self.has_tensor(&format!("{index}.predictor.weights"));
        Ok(Layer {
            means: self.read_floats(&format!("{index}.means"), size)?,
            units: self.read_floats(&format!("{index}.units"), size)?,
            predictor: has_predictor
                .then(|| read_matrix("predictor"))
                .transpose()?,
            analysis,
            synthesis,
        })
    }

    fn has_tensor(&self, name: &str) -> bool {
        self.tensors.tensor(name).is_ok()
    }

    fn count_rows(&self, name: &str) -> Result<usize> {
        Ok(*self.tensors.tensor(name)?.shape().first().unwrap_or(&0))
    }

    fn read_floats(&self, name: &str, length: usize) -> Result<Vec<f32>> {
        let bytes = self.read_bytes(name, Dtype::F32, &[length])?;
        let elements = bytes.as_chunks().0.iter().copied();
        Ok(elements.map(f32::from_le_bytes).collect())
    }

    fn read_integers(&self, name: &str, shape: &[usize]) -> Result<Vec<i32>> {
        let bytes = self.read_bytes(name, Dtype::I32, shape)?;
        let elements = bytes.as_chunks().0.iter().copied();
        Ok(elements.map(i32::from_le_bytes).collect())
    }

    fn read_bytes(&self, name: &str, data_type: Dtype, shape: &[usize]) -> Result<Bytes> {
        let tensor = self.tensors.tensor(name)?;
        if (tensor.dtype(), tensor.shape()) != (data_type, shape) {
            return reject_tensor(name, format!("type {data_type} and shape {shape:?}"));
        }
        Ok(self.content.slice_ref(tensor.data()))
    }
}
