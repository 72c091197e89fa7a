//! The box: configuration, commands, HTTP APIs and dashboard.
