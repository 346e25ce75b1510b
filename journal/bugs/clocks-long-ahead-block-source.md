# Clocks that stay ahead let a reading block its source

**Open.** **Found by** a tester of [the wait at a start](clocks-ahead-at-start-block-source.md).

**How it shows.** All nodes start with clocks a day ahead, which stay so for over 30 s, and a producer with such a clock writes. Once the clocks are right, its true readings
get 422 until `lacuna machines reset`.

**Why no fix exists.** Take two histories in which nodes and producer stop, run with clocks at T plus a day, and then with clocks at T.

1. The first clocks are wrong. The first reading is false, and should give way.
2. The nodes were off for a day, and the second clocks are wrong. The first reading is true, and was acknowledged.

Every disk, clock and message is the same in both. Refusing the first reading stops every cluster that was off for a day, and a longer wait only moves the limit. Dropping it for the
second loses a saved reading in history 2. Keeping both counts a day twice. So the choice is an operator's, and the reset keeps the past. Nothing was built.

**Declarations stop too.** Once the clocks are right, nothing can begin for as long as they were ahead, or until `lacuna clock confirm`. In history 2, answers may have called that time complete.
