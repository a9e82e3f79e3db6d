# SECURITY-621: the web page keeps the data of a revoked or replaced token

**Found by** a model that tried the page in Chromium, on a TLS cluster with tenants.

**How it showed.** After one tenant's token was revoked and another's entered, the first tenant's reservation, paths and history stayed, dimmed. After an operator's token, the whole map stayed.

**Cause.** Each module keeps its own state, and a section keeps its rows while its requests fail. Nothing reset either for a new token or a 401.

**Fix.** A document has one token (`token.js`). A new token, its removal, or a 401 after an answered request stops the polls, empties the body and reloads. A reset function in each module was rejected, since the next module could forget its own.
The back button reloads a document of an earlier token. The page can now change and remove a token.

**Cost.** A change of the token loads the page and the inventory again. If the controller is down at that moment, the browser shows its own error page.

**Limit.** A controller that is cut off cannot learn of a revocation, so the page keeps its data there, marked as old.

**Test.** `ConsoleTest.pageShowsOnlyWhatItsCurrentTokenMayRead`, in Chromium: an operator, a tenant, its revocation, another tenant, `default`, and the removal. With `CI=true`, a missing browser now fails the browser tests.
