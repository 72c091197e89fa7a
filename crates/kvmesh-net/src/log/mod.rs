//! This box's replica of the log.

mod currency;
pub(crate) mod currency_driver;

pub use currency::CurrencyMonitor;
pub use kvmesh_log::currency::Currency;
