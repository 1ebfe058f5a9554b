# V6: at 1280 px, the console's top lists cut digits off

An independent tester of the console found it. "Most destinations" showed 19,003 as "19,00", and beside a long address the number was wholly out of sight.

The lists stood in a grid of five columns whatever they held. Their cells don't wrap, so a row that was too wide scrolled sideways, and its right-aligned number went first.

Each list's card starts at the width of its widest row, with room for a scroll bar, and moves to the next line if it doesn't fit. The same holds for Compare's lists. A drill by many fields wraps its text instead. The cost is a longer page in a narrow window.

`tests/console/test_layout.py` measures every cell of five pages in Chromium, at nine widths.
