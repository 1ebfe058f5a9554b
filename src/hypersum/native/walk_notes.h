/* A noted key is a packet's key and two more words, its *notes*.
 *
 * The first has the protocol and both ports, as a row of the table does, and below them the minute of the day.
 * The second is a *tally* of the one packet: four sums in a word, so that a pile adds them all at once. */
enum { NOTES = 2, PORTS_AT = 21, PACKETS_AT = 34, OPENS_AT = 44, ACCEPTS_AT = 54 };
#define MINUTE_BITS 0x7ffull
#define BYTES_BITS ((1ull << PACKETS_AT) - 1)
#define COUNT_BITS 0x3ffull
/* A tally with neither of these bits has room for any packet. */
#define NEARLY_FULL (1ull << (PACKETS_AT - 1) | 1ull << (OPENS_AT - 1))
