pub mod answer;
pub mod files;
pub mod formats;
pub mod llama;
pub mod member;
pub mod mesh;
pub mod requests;
pub mod storage;
