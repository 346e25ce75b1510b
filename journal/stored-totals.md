# Stored totals

Running totals of finished days are [kept in files](../docs/internals/storage.md#stored-totals), each with a proof of what it rests on.
