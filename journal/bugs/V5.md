# V5: Drill and Apply each discarded what was typed in the other form

An independent tester of the console found it. A source that was typed before a click on Drill was wiped, or stayed in its field above unfiltered rows.

A form submitted only its own fields.

Every form, the heat map's too, also applies the edited fields of the others. Clear empties fields that were never applied.

Shown in Chromium by `tests/console/test_filters.py::test_each_form_applies_what_was_typed_in_the_others`.
