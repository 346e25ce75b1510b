# A refused address was printed with its password

**Found by** an outside test of limits and tokens at 0db567d4.

**Showed as.** `--url https://user:secret@host` was refused with a message that repeated it. The Python client did the same.

**Cause.** The message quoted the address.

**Fix.** It no longer does. Hiding only the password was not enough, since a comma in it splits the address into two that no
parser recognises.

**Test.** `TestARefusedAddressShowsNoSecret`.
