//! Writes calibrations with random matrices for generated models.

use std::path::Path;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use safetensors::Dtype;
use safetensors::tensor::TensorView;
use tempfile::TempPath;

pub struct CalibrationSpec {
    pub layer_count: usize,
    pub channel_count: usize,
    pub seed: u64,
}

impl Default for CalibrationSpec {
    /// Fits a generated model.
    fn default() -> Self {
        Self {
            layer_count: 2,
            channel_count: 128,
            seed: 1,
        }
    }
}

impl CalibrationSpec {
    pub fn write_file(&self, model_path: &Path) -> TempPath {
        let (size, mut rng) = (self.channel_count, StdRng::seed_from_u64(self.seed));
        let mut tensors = Tensors::default();
        let digest = blake3::hash(&std::fs::read(model_path).unwrap());
        tensors.add_tensor("model_digest", Dtype::U8, &[32], digest.as_bytes());
        tensors.add_tensor("format_version", Dtype::I32, &[1], &[1]);
        tensors.add_tensor("bytes_per_token", Dtype::I32, &[1], &[100]);
        // Most codes need an escape under the first table.
        let frequencies = [&[1024; 4][..], &[0; 252], &[16; 256]].concat();
        tensors.add_tensor("frequencies", Dtype::I32, &[2, 256], &frequencies);
        for layer in 0..self.layer_count {
            for (name, value) in [
                ("means", 0.1),
                ("units", 0.002),
                ("predictor.scales", 0.002),
                ("analysis.scales", 0.0002),
                ("synthesis.scales", 0.5_f32),
            ] {
                let name = format!("{layer}.{name}");
                tensors.add_tensor(&name, Dtype::F32, &[size], &vec![value; size]);
            }
            for name in ["predictor", "analysis", "synthesis"] {
                let draw_weight = |index: usize| {
                    let row = index / 32 % (size / 2) * 2 + index % 2;
                    let column = index / (16 * size) * 16 + index / 2 % 16;
                    100 * i8::from(row == column) + rng.random_range(-1..=1)
                };
                let weights: Vec<i8> = (0..size * size).map(draw_weight).collect();
                let name = format!("{layer}.{name}.weights");
                tensors.add_tensor(&name, Dtype::I8, &[size / 16, size / 2, 16, 2], &weights);
            }
            let thresholds: Vec<i32> = (0..15).map(|level| 1000 + 50 * level).collect();
            tensors.add_tensor(
                &format!("{layer}.level_thresholds"),
                Dtype::I32,
                &[15],
                &thresholds,
            );
            let indexes: Vec<u8> = (0..16 * size).map(|_| rng.random_range(0..2)).collect();
            tensors.add_tensor(
                &format!("{layer}.table_indexes"),
                Dtype::U8,
                &[size, 16],
                &indexes,
            );
        }
        let views = tensors.0.iter().map(|(name, data_type, shape, data)| {
            (
                name,
                TensorView::new(*data_type, shape.clone(), data).unwrap(),
            )
        });
        let path = model_path.with_added_extension("calibration");
        safetensors::serialize_to_file(views, None, &path).unwrap();
        TempPath::try_from_path(path).unwrap()
    }
}

#[derive(Default)]
struct Tensors(Vec<(String, Dtype, Vec<usize>, Vec<u8>)>);

impl Tensors {
    fn add_tensor(
        &mut self,
        name: &str,
        data_type: Dtype,
        shape: &[usize],
        data: &[impl bytemuck::Pod],
    ) {
        let data = bytemuck::cast_slice(data).to_vec();
        self.0.push((name.into(), data_type, shape.into(), data));
    }
}
