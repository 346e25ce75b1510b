# Calendar steps gave `null` for no series

**Found by** an outside test of questions at 0db567d4.

**Showed as** a `TypeError` in the Python client.

**Cause.** `alignGroups` began its list as nil.

**Fix.** It begins with an empty one.

**Test.** `TestCalendarStepsThatFindNoGroupGiveAnEmptyList`. It fails at 0db567d4.
