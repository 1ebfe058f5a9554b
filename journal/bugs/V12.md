# V12: a token of 20,000 characters gave a traceback

An independent tester of the console found it. The reply wasn't JSON, and the console printed a traceback with the token's first characters.

aiohttp refused the header before the console saw it, and logged the error in full.

Headers of up to 64 KiB reach the usual refusal, a page sends at most 1,024 characters of a token, and a malformed request is logged in one line that quotes none of it.

Shown in Chromium by `tests/console/test_filters.py::test_an_overlong_token_is_refused_like_any_other_and_not_logged`.
