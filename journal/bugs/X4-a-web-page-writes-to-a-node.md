# X4. A web page could write to a node on loopback

**How it showed.** A site gave its visitor a TLS session ticket that held a line with `SET`, and then let its name resolve to 127.0.0.1.
The browser's next hello carried the ticket to a node without TLS, which answered the first line with an error, and executed the next.
Such a page can also choose a request's method, and `SET /seat HTTP/1.1` was executed. And it could read the status and the profiles on the HTTP port.

**Cause.** The client port took any bytes for an inline command, and closed only for the words `POST` and `Host:`. The HTTP port did not look at `Host`.

**Fix.** A line is a protocol error, which closes the connection, if it starts with a control character (TLS), holds a zero byte (STUN, in WebRTC) or ends as an HTTP request does.
An HTTP port without TLS and users answers only to addresses, to names that no site can own, and to its own names.
The two health checks are exempt, or a balancer that asks under its own name would take every node out of service.
Every HTTP port refuses what a browser marks as coming from another site, unless it follows a link to a page other than the profiles.

**Cost.** Those lines can no longer be sent inline, unless quoted. Arrays, which libraries send, are not affected.
An `--insecure` node refuses its other pages, `/metrics` among them, under a name with dots that is in none of its flags. No cost in speed is expected; it was not measured.

**Tests.** TestATLSHelloIsNotTakenForCommands, TestAnHTTPMethodIsNotTakenForACommand, TestAnOpenNodeShowsNoPageToAnotherSite, and three cases of the parser's. None uses a real browser.

**Checked** by a model that did not write the fix: in headless Chromium, a page sent `POST`, a method of its own, TLS, a WebSocket and TURN to the client port, and no key was written. The status page was refused under another site's name, and shown under its own.
The session ticket was tried only by the Go test. Blank, indented, quoted and non-ASCII inline commands still work. Health checks under a balancer's name were refused, which is now mended.
The three tests fail without the fix. So does TestEarlierCommandsAreAnsweredBeforeTheEnd, which expects another error for `POST`, and still the hang-up.

**Checked** again, for the health checks, by a model that did not write that: their case fails without the exemption. It covers only `GET` and `HEAD` of those two paths.
