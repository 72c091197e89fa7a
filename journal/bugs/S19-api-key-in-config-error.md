# A configuration error printed the API key

**Found.** A model that tested release 0.6.0 found it with `upgrade/api_key_in_config_error`.

**Cause.** The TOML error quotes the line, and serde's message quotes a value of the wrong type, such as a key of digits without quotes.

**Fix.** The error has the key's name, the line number and the expected type.

**Tests.** `configuration_errors_omit_the_api_key`.
