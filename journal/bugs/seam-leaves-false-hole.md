# A seam left a false hole

Scripts: `seam-leaves-false-hole`. Found by an outside test of the importer at f8b9c46.

**How it showed.** A file without a silence ran across the beginning of a term, and left a tail from the seam to the next row.

**Cause.** Each term saw only its own rows, so nobody judged the step across the seam.

**Fix.** Each term gets up to 64 rows of its neighbours as context, as chunks do, and begins an epoch at the seam.

**Test.** `TestEdges`, "a step across a seam is judged like any other".

**Choices and cost.** Counts are complete across the seam. The level still cannot see the reading that was held before it, as docs/reference/terms.md says.
