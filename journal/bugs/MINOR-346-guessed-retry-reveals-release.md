# MINOR-346: a guessed retry reveals a release in another tenant

Open. It is the price of the fix of WRONG-345 in [tenants.md](../tenants.md): the retry of a release of an old id with a colon must find its outcome, also after a tenant has taken that prefix.
The memory of requests does not know who sent a request, so a token of `default` that repeats an operator's id and `request_id` gets the same outcome. It changes nothing.

It was considered again with [WRONG-420](WRONG-420-tenant-inherits-outcomes.md), and left. A mark on the releases of `default` would close it only while the tenant exists:
after its deletion the id belongs to `default`, whose keys equal an operator's. With the random request ids that the API asks for, the guess needs 64 bits.
