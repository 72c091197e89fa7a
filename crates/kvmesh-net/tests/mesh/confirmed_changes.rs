//! A confirmed record is kept, and later commands see it.
