# The Python client voided a machine's whole past

**Found by** a test of the clients at 0db567d4.

**Showed as** a complete 3 for 11 after `void(start=...)` with a NumPy integer.

**Cause.** Only `int` counted as milliseconds. pandas takes other numbers for nanoseconds.

**Fix.** Any integer, and text of digits, is milliseconds. A float is refused. So is an end of 0, which the API takes for no end.

**Test.** `test_a_void_is_previewed_named_and_reversed`, in `TestPythonClient`. It fails at 0db567d4.
