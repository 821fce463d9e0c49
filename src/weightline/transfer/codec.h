// Packs chunks of model weights without loss. codec.c describes the format, and codec.py is the caller.

#include <stdint.h>

// The instruction sets, each slower than the next. All of them write and read the same bytes.
enum { CODEC_PORTABLE, CODEC_AVX2, CODEC_AVX512 };

// The fastest that this processor has. It has all the slower ones too.
int64_t codec_fastest(void);

// Returns the packed length, or 0 if the chunk does not gain or would not fit in `room`.
int64_t codec_pack(int64_t instructions, const uint8_t *plain, int64_t size, uint8_t *packed, int64_t room);

// Fills `plain` and returns 0, or returns -1 if `packed` is malformed. `packed` may hold anything, and only
// the chunk's hash shows that the result is right.
int64_t codec_unpack(int64_t instructions, const uint8_t *packed, int64_t length, uint8_t *plain, int64_t size);
