# `LACUNA_TIMEZONE` overruled a heading

**How it showed.** With `LACUNA_TIMEZONE=UTC`, a file whose time column is headed `W. Europe Standard Time`, `Time (Berlin)` or `Local time` was stored an hour off, complete. No release had this.

**Cause.** The variable counted as if `--timezone` had been given for this file. But it is set once, and says nothing of a file that names another zone.

**Fix.** The variable serves only a heading made of words for time. An offset in the heading wins over it, and any other heading asks for `--timezone`.

**Test.** `TestTheUsualZoneServesOnlyPlainHeadings`.
