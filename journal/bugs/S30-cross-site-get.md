# S30: Any web page could make a box write to flash and probe its neighbors

**Found** by a model, by requesting `/status?probe=true` as another site's image does.

**Cause.** Browsers omit `Origin` from such requests, and only that header was checked.

**Fix.** Without an allowed origin, a `Sec-Fetch-Site` of another site gets a 403, except for the static files. Browsers send that header to loopback, and any other address needs the API key.

**Test.** `request_of_another_site_without_an_origin_is_refused`.
