# `/certain` showed the wrong bound

**Found by** an outside test of questions at 0db567d4.

**Showed as** 104 for a series of 40 to 104 that passed `> 30`, because `< 1` came earlier in the expression.

**Cause.** The first threshold anywhere in the expression chose the bound of every series.

**Fix.** Each side of `or` marks its own series. Only operators that leave values alone pass a threshold on. After any other, an uncertain value is NaN.

**Test.** `TestALineShowsTheBoundByWhichEachSeriesPasses`. It fails at 0db567d4.
