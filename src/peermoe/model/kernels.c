/* The forward and backward pass of BERT's layers. See kernels.py and journal/transformer-kernels.md.
 *
 * Matrix products have 16-bit or 8-bit operands, and exact sums. No result depends on another note's rows.
 * Every width is a multiple of 32, or of 64 with 8 bits, and a head's of 16.
 * Arrays are row-major, with one row per token.
 */

#include <immintrin.h>
#include <math.h>
#include <stdint.h>
#include <string.h>

#ifdef __AVX512VNNI__
enum { LANES = 16, TILE_ROWS = 12 };
#else
enum { LANES = 8, TILE_ROWS = 6 };
#endif
/* A packed matrix has panels of this many outputs. Its rows and the inputs' are 32-bit words of two or four
 * values, in chunks of this many words. */
enum { PANEL_WIDTH = 2 * LANES, CHUNK_WORDS = 16 };
enum { QUERY, KEY, VALUE, ATTENTION_OUTPUT, EXPANSION, CONTRACTION, LINEAR_COUNT };
/* MXCSR: round to nearest, mask all exceptions, and flush subnormal values to zero. */
enum { FLOAT_MODE = 0x9fc0 };
/* The product of two such norms is below 2^31, so by the Cauchy-Schwarz inequality no sum overflows. */
static const float MAX_NORM = 46000;

typedef int64_t Size;
typedef float Floats __attribute__((vector_size(4 * LANES), aligned(4), may_alias));
typedef int32_t Integers __attribute__((vector_size(4 * LANES), aligned(4), may_alias));
typedef int16_t Shorts __attribute__((vector_size(2 * LANES), aligned(2), may_alias));

#define INLINE static inline __attribute__((always_inline))
#define UNROLL _Pragma("GCC unroll 16")
#define VECTOR(pointer) (*(Floats *)(pointer))
#define FOR(index, count) for (Size index = 0; index < (count); index++)
#define FOR_VECTORS(index, count) for (Size index = 0; index < (count); index += LANES)

/* outputs = inputs @ (matrix + left @ right).T + bias. `left_gradient` has the shape of left.T.
 * `max_input_norm` is 0 for a matrix of `pack_matrix`, and otherwise at most the result of `pack_codes`.
 * `max_gradient_norm` is the same for `transposed`. */
typedef struct {
    Size input_width, output_width, rank, max_input_norm, max_gradient_norm;
    const int32_t *matrix, *transposed;
    const float *bias, *left, *right;
    float *bias_gradient, *left_gradient;
} Linear;

typedef struct {
    const float *weight, *bias;
    float *weight_gradient, *bias_gradient;
} Norm;

typedef struct {
    Linear linears[LINEAR_COUNT];
    Norm norms[2];
} Layer;

typedef struct {
    const Layer *layers;
    const Size *window_lengths;
    Size layer_count, window_count, token_count, head_count, max_rank, is_training;
    double epsilon;
    float *workspace;
} Pass;

/* Vector arithmetic */

INLINE Size round_up(Size value, Size step) { return (value + step - 1) / step * step; }

INLINE Floats select_lanes(Integers mask, Floats selected, Floats other) {
    return (Floats)((mask & (Integers)selected) | (~mask & (Integers)other));
}

INLINE Floats compute_maximum(Floats a, Floats b) { return select_lanes(a > b, a, b); }

INLINE Floats compute_magnitude(Floats values) { return (Floats)((Integers)values & INT32_MAX); }

/* Both instruction sets add in the same order, since rounding to 8 bits would amplify any difference. */
typedef __m256 Sums;

INLINE Sums add_lanes(Sums sums, Floats values) {
    /* This keeps the addition from being fused with a product. */
    __asm__("" : "+v"(values));
#ifdef __AVX512VNNI__
    return sums + _mm512_castps512_ps256(values) + _mm512_extractf32x8_ps(values, 1);
#else
    return sums + values;
#endif
}

/* Lane k of the result has the lanes k and k + 4. */
INLINE __m128 fold_sums(Sums sums) { return _mm256_extractf128_ps(sums, 1) + _mm256_castps256_ps128(sums); }

INLINE float finish_sums(Sums sums) {
    __m128 folded = fold_sums(sums);
    folded += _mm_movehl_ps(folded, folded);
    return folded[0] + folded[1];
}

INLINE float sum_lanes(Floats values) { return finish_sums(add_lanes((Sums){0}, values)); }

INLINE float find_max_lane(Floats values) {
    float maximum = values[0];
    UNROLL FOR(lane, LANES) maximum = values[lane] > maximum ? values[lane] : maximum;
    return maximum;
}

/* The lowest bits of a float of this size are the nearest integer. */
static const float ROUNDING_OFFSET = 12582912;

INLINE Integers round_values(Floats values) {
    return (Integers)(values + ROUNDING_OFFSET) - (Integers)((Floats){0} + ROUNDING_OFFSET);
}

/* For values of at most 0, with a relative error of 3e-7. */
INLINE Floats compute_exponential(Floats values) {
    values = compute_maximum((Floats){0} - 80, values);
    Integers exponents = round_values(values * 1.44269504f);
    Floats whole = __builtin_convertvector(exponents, Floats);
    Floats x = values - whole * 0.693359375f + whole * 2.12194440e-4f;
    Floats series = 1 + x * (1 + x * (1 / 2.f + x * (1 / 6.f + x * (1 / 24.f + x * (1 / 120.f + x / 720)))));
    return series * (Floats)((exponents + 127) << 23);
}

/* Products of floats */

/* A matrix whose elements are read one at a time. */
typedef struct {
    const float *values;
    Size row_stride, column_stride;
} Strided;

INLINE void add_float_tile(float *out, Size out_stride, Strided a, const float *b, Size b_stride, Size depth,
                           int row_count, int vector_count) {
    Floats sums[4][2];
    UNROLL FOR(r, row_count) UNROLL FOR(v, vector_count) sums[r][v] = VECTOR(out + r * out_stride + v * LANES);
    FOR(k, depth) UNROLL FOR(r, row_count) UNROLL FOR(v, vector_count)
        sums[r][v] += a.values[r * a.row_stride + k * a.column_stride] * VECTOR(b + k * b_stride + v * LANES);
    UNROLL FOR(r, row_count) UNROLL FOR(v, vector_count) VECTOR(out + r * out_stride + v * LANES) = sums[r][v];
}

/* out += a @ b. `width` is a multiple of LANES. */
static void add_product(float *out, Size out_stride, Strided a, const float *b, Size b_stride, Size row_count,
                        Size width, Size depth) {
#define ADD_ROWS(count) \
    for (; row_count >= count; row_count -= count, out += count * out_stride, a.values += count * a.row_stride) { \
        Size n = 0; \
        for (; n + 2 * LANES <= width; n += 2 * LANES) \
            add_float_tile(out + n, out_stride, a, b + n, b_stride, depth, count, 2); \
        if (n < width) add_float_tile(out + n, out_stride, a, b + n, b_stride, depth, count, 1); \
    }
    ADD_ROWS(4) ADD_ROWS(2) ADD_ROWS(1)
}

/* out = a @ b.T, for a `b` with few rows. */
static void project_rows(float *out, const float *a, const float *b, Size row_count, Size rank, Size depth) {
    for (Size m = 0; m < row_count; m += 4) for (Size n = 0; n < rank; n += 2) {
        /* Beyond an edge, the last row is computed again. */
        Size rows[4], columns[2] = {n, n + 1 < rank ? n + 1 : n};
        UNROLL FOR(r, 4) rows[r] = m + r < row_count ? m + r : row_count - 1;
        Floats sums[4][2] = {0};
        FOR_VECTORS(k, depth) UNROLL FOR(r, 4) UNROLL FOR(c, 2)
            sums[r][c] += VECTOR(a + rows[r] * depth + k) * VECTOR(b + columns[c] * depth + k);
        UNROLL FOR(r, 4) UNROLL FOR(c, 2) out[rows[r] * rank + columns[c]] = sum_lanes(sums[r][c]);
    }
}

static void copy_matrix(float *out, Size out_stride, Strided in, Size row_count, Size width) {
    if (in.column_stride == 1)
        FOR(m, row_count) memcpy(out + m * out_stride, in.values + m * in.row_stride, width * sizeof(float));
    else
        FOR(n, width) FOR(m, row_count) out[m * out_stride + n] = in.values[m * in.row_stride + n * in.column_stride];
}

INLINE float *clear_floats(float *values, Size count) { return memset(values, 0, count * sizeof(float)); }

/* Products of integers */

/* Write `row` as 16-bit pairs, in chunks that are `chunk_stride` pairs apart. Return the value of a 1. */
static float quantise_row(int32_t *out, Size chunk_stride, const float *row, Size width) {
    Floats squares = {0}, peaks = {0};
    FOR_VECTORS(k, width) {
        squares += VECTOR(row + k) * VECTOR(row + k);
        peaks = compute_maximum(peaks, compute_magnitude(VECTOR(row + k)));
    }
    /* The constant exceeds the squares that underflow. A NaN reaches the outputs through `scale`. */
    float by_norm = sqrtf(sum_lanes(squares) + 1e-30f) / MAX_NORM, by_peak = find_max_lane(peaks) / INT16_MAX;
    float scale = by_peak > by_norm ? by_peak : by_norm, factor = 1 / scale;
    for (; width; width -= 2 * CHUNK_WORDS, row += 2 * CHUNK_WORDS, out += chunk_stride)
        UNROLL FOR_VECTORS(k, 2 * CHUNK_WORDS)
            *(Shorts *)(out + k / 2) = __builtin_convertvector(round_values(VECTOR(row + k) * factor), Shorts);
    return scale;
}

/* Pack `matrix + left @ right` into `row_count * (width / 2 + 1)` integers: the panels, then the scales.
 * `workspace` has `(PANEL_WIDTH + 1) * width` elements. */
void pack_matrix(int32_t *out, const Strided *matrix, const Strided *left, const float *right, Size row_count,
                 Size width, Size rank, float *workspace) {
    unsigned mode = _mm_getcsr();
    _mm_setcsr(FLOAT_MODE);
    int32_t *pairs = (int32_t *)(workspace + PANEL_WIDTH * width);
    float *scales = (float *)(out + row_count * width / 2);
    Strided rows = *matrix, left_rows = *left;
    for (Size start = 0; start < row_count; start += PANEL_WIDTH, out += PANEL_WIDTH * width / 2) {
        copy_matrix(workspace, width, rows, PANEL_WIDTH, width);
        add_product(workspace, width, left_rows, right, width, PANEL_WIDTH, width, rank);
        FOR(n, PANEL_WIDTH) {
            scales[start + n] = quantise_row(pairs, CHUNK_WORDS, workspace + n * width, width);
            FOR(k, width / 2) out[k * PANEL_WIDTH + n] = pairs[k];
        }
        rows.values += PANEL_WIDTH * rows.row_stride, left_rows.values += PANEL_WIDTH * left_rows.row_stride;
    }
    _mm_setcsr(mode);
}

/* Without VNNI, a chunk's 8-bit products are added in two 16-bit lanes for each output: those of each word's
 * first two values, and the others. This saves half of the multiplications. A lane starts at minus the
 * share of the inputs' offset and may wrap around, but the Cauchy-Schwarz inequality bounds its final sum. */
enum { INPUT_OFFSET = 128, CHUNK_BYTES = 4 * CHUNK_WORDS };

/* Like `quantise_row`, for bytes. No lane's inputs exceed `max_norm`. */
static float quantise_bytes(int32_t *out, Size chunk_stride, const float *row, Size width, float max_norm) {
    Floats peaks = {0};
    float max_squares = 1e-30f;
    for (const float *chunk = row; chunk < row + width; chunk += CHUNK_BYTES) {
        Sums squares = {0};
        UNROLL FOR_VECTORS(k, CHUNK_BYTES) {
            squares = add_lanes(squares, VECTOR(chunk + k) * VECTOR(chunk + k));
            peaks = compute_maximum(peaks, compute_magnitude(VECTOR(chunk + k)));
        }
        UNROLL FOR(half, 2) {
            float sum = fold_sums(squares)[2 * half] + fold_sums(squares)[2 * half + 1];
            max_squares = sum > max_squares ? sum : max_squares;
        }
    }
    float by_norm = sqrtf(max_squares) / max_norm, by_peak = find_max_lane(peaks) / INT8_MAX;
    float scale = by_peak > by_norm ? by_peak : by_norm, factor = 1 / scale;
#define ROUND(k) (round_values(VECTOR(row + (k)) * factor) + INPUT_OFFSET)
    for (; width; width -= CHUNK_BYTES, row += CHUNK_BYTES, out += chunk_stride)
#ifdef __AVX512VNNI__
        UNROLL FOR_VECTORS(k, CHUNK_BYTES) _mm_storeu_si128((void *)(out + k / 4), _mm512_cvtepi32_epi8((__m512i)ROUND(k)));
#else
        UNROLL for (Size k = 0; k < CHUNK_BYTES; k += 32) {
            __m256i bytes = _mm256_packus_epi16(_mm256_packs_epi32((__m256i)ROUND(k), (__m256i)ROUND(k + 8)),
                                                _mm256_packs_epi32((__m256i)ROUND(k + 16), (__m256i)ROUND(k + 24)));
            *(Integers *)(out + k / 4) = (Integers)_mm256_permutevar8x32_epi32(bytes, _mm256_setr_epi32(0, 4, 1, 5, 2, 6, 3, 7));
        }
#endif
    return scale;
}

/* Pack codes of -64 to 64, whose pairs' products cannot saturate,
 * into `row_count * (width / 64 * 17 + 1)` integers. Each chunk begins with its
 * initial sums. Return the largest norm that a lane's inputs may have before they are rounded. */
Size pack_codes(int32_t *out, const int8_t *codes, const float *scales, Size row_count, Size width) {
    int32_t max_squares = 1;
    for (Size start = 0; start < row_count; start += PANEL_WIDTH)
        for (Size k = 0; k < width; k += CHUNK_BYTES, out += (CHUNK_WORDS + 1) * PANEL_WIDTH) FOR(n, PANEL_WIDTH) {
            const int8_t *chunk = codes + (start + n) * width + k;
            int32_t sums[2] = {0}, squares[2] = {0};
            FOR(i, CHUNK_BYTES) sums[i / 2 % 2] -= INPUT_OFFSET * chunk[i], squares[i / 2 % 2] += chunk[i] * chunk[i];
            FOR(half, 2) max_squares = squares[half] > max_squares ? squares[half] : max_squares;
#ifdef __AVX512VNNI__
            out[n] = sums[0] + sums[1];
#else
            out[n] = (uint16_t)sums[0] | (uint32_t)sums[1] << 16;
#endif
            FOR(word, CHUNK_WORDS) memcpy(out + (word + 1) * PANEL_WIDTH + n, chunk + 4 * word, 4);
        }
    memcpy(out, scales, row_count * sizeof(float));
    /* Rounding adds up to sqrt(32) / 2. */
    return INT16_MAX / sqrt(max_squares) - 3;
}

INLINE Integers add_byte_products(Integers sums, Integers a, Integers b) {
#ifdef __AVX512VNNI__
    __asm__("vpdpbusd %2, %1, %0" : "+v"(sums) : "v"(a), "v"(b));
#else
    Integers products;
    __asm__("vpmaddubsw %3, %2, %1; vpaddw %1, %0, %0" : "+x"(sums), "=&x"(products) : "x"(a), "x"(b));
#endif
    return sums;
}

INLINE Integers add_pair_products(Integers sums, Integers a, Integers b) {
#ifdef __AVX512VNNI__
    /* With the intrinsic, GCC copies and spills the sums. */
    __asm__("vpdpwssd %2, %1, %0" : "+v"(sums) : "v"(a), "v"(b));
#else
    Integers products;
    __asm__("vpmaddwd %3, %2, %1; vpaddd %1, %0, %0" : "+x"(sums), "=&x"(products) : "x"(a), "x"(b));
#endif
    return sums;
}

typedef struct {
    float *out;
    const int32_t *inputs, *panel;
    const float *input_scales, *panel_scales;
    Size out_stride, chunk_count, prefetch_step;
    uintptr_t prefetch_address;
} Tile;

INLINE void add_integer_tile(Tile tile, int row_count, int has_bytes) {
    Integers sums[TILE_ROWS][2];
    /* These stay in memory, since `sums` need all registers. */
    volatile Integers totals[TILE_ROWS][2];
    const int has_lanes = has_bytes && LANES == 8;
    UNROLL FOR(r, row_count) UNROLL FOR(v, 2) {
        sums[r][v] = (Integers){0};
        if (has_lanes) totals[r][v] = sums[r][v];
    }
    FOR(chunk, tile.chunk_count) {
        if (has_bytes) {
            UNROLL FOR(r, row_count) UNROLL FOR(v, 2)
                sums[r][v] = *(Integers *)(tile.panel + v * LANES) + (has_lanes ? (Integers){0} : sums[r][v]);
            tile.panel += PANEL_WIDTH;
        }
        /* Around a loop, GCC would spill the sums. */
        UNROLL FOR(k, CHUNK_WORDS) {
            Integers first = *(Integers *)tile.panel, second = *(Integers *)(tile.panel + LANES);
            __builtin_prefetch((const void *)tile.prefetch_address, 0, 2);
            UNROLL FOR(r, row_count) {
                Integers word = (Integers){0} + tile.inputs[r * CHUNK_WORDS + k];
                sums[r][0] = (has_bytes ? add_byte_products : add_pair_products)(sums[r][0], word, first);
                sums[r][1] = (has_bytes ? add_byte_products : add_pair_products)(sums[r][1], word, second);
            }
            tile.panel += PANEL_WIDTH, tile.prefetch_address += tile.prefetch_step;
        }
        tile.inputs += TILE_ROWS * CHUNK_WORDS;
        if (has_lanes) UNROLL FOR(r, row_count) UNROLL FOR(v, 2)
            totals[r][v] = add_pair_products(totals[r][v], sums[r][v], (Integers){0} + 0x10001);
    }
    if (has_lanes) UNROLL FOR(r, row_count) UNROLL FOR(v, 2) sums[r][v] = totals[r][v];
    UNROLL FOR(r, row_count) UNROLL FOR(v, 2)
        VECTOR(tile.out + r * tile.out_stride + v * LANES) += __builtin_convertvector(sums[r][v], Floats) *
                                                              (tile.input_scales[r] * VECTOR(tile.panel_scales + v * LANES));
}

/* The arrays in `Pass.workspace`. Those from `projections` on are kept for each layer's backward pass. */
typedef struct {
    Size token_count, width, inner_width, end;
    int32_t *words;
    float *scales, *left, *hidden_gradients, *transposed, *probabilities, *score_gradients, *context, *inner;
    float *projections[3], *hidden[LINEAR_COUNT], *normalised[2], *inverse_deviations[2], *derivatives;
} Arrays;

static void quantise_inputs(const Arrays *arrays, const float *inputs, Size width, Size max_norm) {
    Size word_count = width / (max_norm ? 4 : 2), stride = TILE_ROWS * CHUNK_WORDS;
    for (Size m = 0; m < arrays->token_count; m++, inputs += width) {
        int32_t *out = arrays->words + m / TILE_ROWS * TILE_ROWS * word_count + m % TILE_ROWS * CHUNK_WORDS;
        arrays->scales[m] = max_norm ? quantise_bytes(out, stride, inputs, width, max_norm)
                                     : quantise_row(out, stride, inputs, width);
    }
}

INLINE void add_tiles(const Arrays *arrays, float *out, const int32_t *matrix, Size width, Size depth, int has_bytes) {
    Size row_count = arrays->token_count, tile_count = (row_count + TILE_ROWS - 1) / TILE_ROWS;
    Size word_count = depth / (has_bytes ? 4 : 2), chunk_count = word_count / CHUNK_WORDS;
    Size row_length = word_count + has_bytes * chunk_count, panel_bytes = PANEL_WIDTH * row_length * sizeof(int32_t);
    /* The matrix is in no cache, so each tile prefetches its share of the next panel. */
    Size prefetch_step = panel_bytes / (word_count * tile_count) + 1;
    for (Size n = 0; n < width; n += PANEL_WIDTH) for (Size m = 0; m < row_count; m += TILE_ROWS) {
        const int32_t *panel = matrix + n * row_length;
        Tile tile = {
            out + m * width + n, arrays->words + m * word_count, panel, arrays->scales + m,
            (const float *)(matrix + width * row_length) + n, width, chunk_count, prefetch_step,
            (uintptr_t)panel + panel_bytes + m / TILE_ROWS * word_count * prefetch_step,
        };
#define CASE(count) case count: if (count < TILE_ROWS) { add_integer_tile(tile, count, has_bytes); continue; } break;
        switch (row_count - m) {
            CASE(1) CASE(2) CASE(3) CASE(4) CASE(5) CASE(6) CASE(7) CASE(8) CASE(9) CASE(10) CASE(11)
        }
        add_integer_tile(tile, TILE_ROWS, has_bytes);
    }
}

/* out += (the last quantised inputs) @ matrix.T */
static __attribute__((noinline)) void add_packed_product(const Arrays *arrays, float *out, const int32_t *matrix,
                                                         Size width, Size depth, Size max_norm) {
    if (max_norm)
        add_tiles(arrays, out, matrix, width, depth, 1);
    else
        add_tiles(arrays, out, matrix, width, depth, 0);
}

/* out = inputs @ codes.T, for few rows of `inputs` and codes that are not packed. `width` is at most 512, and
 * `workspace` has as many 16-bit values. */
void multiply_codes(float *out, const float *inputs, const int8_t *codes, Size row_count, Size unit_count,
                    Size width, float code_scale, int16_t *workspace) {
    for (Size m = 0; m < row_count; m++, inputs += width, out += unit_count) {
        float peak = 1e-20f;
        FOR(k, width) peak = fabsf(inputs[k]) > peak || isnan(inputs[k]) ? fabsf(inputs[k]) : peak;
        FOR(k, width) workspace[k] = round_values((Floats){inputs[k] / peak * INT16_MAX})[0];
        for (Size start = 0; start < unit_count; start += 4) {
            /* The last block overlaps the previous one. */
            Size n = start + 4 <= unit_count ? start : unit_count - 4;
            __m256i sums[4] = {0};
            for (Size k = 0; k < width; k += 16) {
                __m256i values = _mm256_loadu_si256((const void *)(workspace + k));
                __builtin_prefetch((const void *)((uintptr_t)codes + (n + 12) * width + 4 * k));
                UNROLL FOR(r, 4) {
                    __m256i row = _mm256_cvtepi8_epi16(_mm_loadu_si128((const void *)(codes + (n + r) * width + k)));
                    sums[r] = _mm256_add_epi32(sums[r], _mm256_madd_epi16(row, values));
                }
            }
            __m256i halves = _mm256_hadd_epi32(_mm256_hadd_epi32(sums[0], sums[1]), _mm256_hadd_epi32(sums[2], sums[3]));
            __m128i totals = _mm_add_epi32(_mm256_castsi256_si128(halves), _mm256_extracti128_si256(halves, 1));
            _mm_storeu_ps(out + n, _mm_cvtepi32_ps(totals) * (peak / INT16_MAX * code_scale));
        }
    }
}

/* The parts of a layer */

static void transpose_left(const Arrays *arrays, const Linear *linear) {
    copy_matrix(arrays->left, linear->output_width, (Strided){linear->left, 1, linear->rank}, linear->rank,
                linear->output_width);
}

/* Add the outputs to `out`. The key and the value reuse the quantised inputs of the query. */
static void add_linear(const Arrays *arrays, const Layer *layer, int index, float *out, const float *inputs) {
    const Linear *linear = &layer->linears[index];
    Size row_count = arrays->token_count, width = linear->output_width, rank = linear->rank;
    FOR(m, row_count) FOR_VECTORS(n, width) VECTOR(out + m * width + n) += VECTOR(linear->bias + n);
    if (index != KEY && index != VALUE) quantise_inputs(arrays, inputs, linear->input_width, linear->max_input_norm);
    add_packed_product(arrays, out, linear->matrix, width, linear->input_width, linear->max_input_norm);
    if (!rank) return;
    transpose_left(arrays, linear);
    project_rows(arrays->hidden[index], inputs, linear->right, row_count, rank, linear->input_width);
    add_product(out, width, (Strided){arrays->hidden[index], rank, 1}, arrays->left, width, row_count, width, rank);
}

/* Add to the parameters' gradients, and to those of the inputs in `out` unless it is null. */
static void differentiate_linear(const Arrays *arrays, const Layer *layer, int index, float *out,
                                 const float *gradients) {
    const Linear *linear = &layer->linears[index];
    Size row_count = arrays->token_count, width = linear->output_width, rank = linear->rank;
    Size input_width = linear->input_width;
    FOR(m, row_count) FOR_VECTORS(n, width) VECTOR(linear->bias_gradient + n) += VECTOR(gradients + m * width + n);
    add_product(linear->left_gradient, width, (Strided){arrays->hidden[index], 1, rank}, gradients, width, rank,
                width, row_count);
    if (!out) return;
    quantise_inputs(arrays, gradients, width, linear->max_gradient_norm);
    add_packed_product(arrays, out, linear->transposed, input_width, width, linear->max_gradient_norm);
    transpose_left(arrays, linear);
    project_rows(arrays->hidden_gradients, gradients, arrays->left, row_count, rank, width);
    add_product(out, input_width, (Strided){arrays->hidden_gradients, rank, 1}, linear->right, input_width,
                row_count, input_width, rank);
}

static void normalise_rows(const Pass *pass, const Arrays *arrays, const Layer *layer, int index, float *row) {
    const Norm *norm = &layer->norms[index];
    for (Size m = 0, width = arrays->width; m < arrays->token_count; m++, row += width) {
        Sums sums = {0}, squares = {0};
        FOR_VECTORS(n, width) sums = add_lanes(sums, VECTOR(row + n));
        float mean = finish_sums(sums) / width;
        FOR_VECTORS(n, width) squares = add_lanes(squares, (VECTOR(row + n) - mean) * (VECTOR(row + n) - mean));
        float inverse = arrays->inverse_deviations[index][m] = 1 / sqrt(finish_sums(squares) / width + pass->epsilon);
        FOR_VECTORS(n, width) {
            Floats normalised = (VECTOR(row + n) - mean) * inverse;
            if (pass->is_training) VECTOR(arrays->normalised[index] + m * width + n) = normalised;
            VECTOR(row + n) = normalised * VECTOR(norm->weight + n) + VECTOR(norm->bias + n);
        }
    }
}

static void differentiate_norm(const Arrays *arrays, const Layer *layer, int index, float *row) {
    const Norm *norm = &layer->norms[index];
    for (Size m = 0, width = arrays->width; m < arrays->token_count; m++, row += width) {
        const float *normalised = arrays->normalised[index] + m * width;
        Floats sums = {0}, products = {0};
        FOR_VECTORS(n, width) {
            VECTOR(norm->bias_gradient + n) += VECTOR(row + n);
            VECTOR(norm->weight_gradient + n) += VECTOR(row + n) * VECTOR(normalised + n);
            sums += VECTOR(row + n) *= VECTOR(norm->weight + n);
            products += VECTOR(row + n) * VECTOR(normalised + n);
        }
        float mean = sum_lanes(sums) / width, slope = sum_lanes(products) / width;
        float inverse = arrays->inverse_deviations[index][m];
        FOR_VECTORS(n, width) VECTOR(row + n) = (VECTOR(row + n) - mean - slope * VECTOR(normalised + n)) * inverse;
    }
}

/* The error function is formula 7.1.26 of Abramowitz and Stegun, whose error is 1.5e-7. */
static void apply_gelu(float *values, float *derivatives, Size count) {
    FOR_VECTORS(n, count) {
        Floats x = VECTOR(values + n), gaussian = compute_exponential(-0.5f * x * x);
        Floats t = 1 / (1 + 0.231641888f * compute_magnitude(x));
        Floats series = 0.254829592f + t * (-0.284496736f + t * (1.421413741f + t * (-1.453152027f + t * 1.061405429f)));
        Floats tail = 0.5f * t * series * gaussian, cumulative = select_lanes(x > 0, 1 - tail, tail);
        VECTOR(values + n) = x * cumulative;
        if (derivatives) VECTOR(derivatives + n) = cumulative + 0.398942280f * x * gaussian;
    }
}

/* out = a @ b.T for one head's columns of `length` tokens. The rows of `out` are padded to whole vectors. */
static void multiply_heads(const Arrays *arrays, float *out, const float *a, const float *b, Size length,
                           Size head_width) {
    Size stride = round_up(length, LANES);
    copy_matrix(clear_floats(arrays->transposed, head_width * stride), stride, (Strided){b, 1, arrays->width},
                head_width, length);
    add_product(clear_floats(out, length * stride), stride, (Strided){a, arrays->width, 1}, arrays->transposed,
                stride, length, stride, head_width);
}

static void apply_softmax(float *row, Size length, float scale) {
    for (Size m = 0, stride = round_up(length, LANES); m < length; m++, row += stride) {
        for (Size n = length; n < stride; n++) row[n] = -INFINITY;
        Floats maxima = VECTOR(row);
        Sums sums = {0};
        FOR_VECTORS(n, stride) maxima = compute_maximum(maxima, VECTOR(row + n));
        float maximum = find_max_lane(maxima);
        FOR_VECTORS(n, stride)
            sums = add_lanes(sums, VECTOR(row + n) = compute_exponential((VECTOR(row + n) - maximum) * scale));
        float inverse = 1 / finish_sums(sums);
        FOR_VECTORS(n, stride) VECTOR(row + n) *= inverse;
    }
}

/* Without `gradients`, add the outputs to `context`. Otherwise `context` has their gradients, and those of the
 * query, the key and the value are added to `gradients`. */
static void run_attention(const Pass *pass, const Arrays *arrays, float *gradients[3]) {
    Size width = arrays->width, head_width = width / pass->head_count, offset = 0;
    float scale = 1 / sqrtf(head_width), *probabilities = arrays->probabilities, *scores = arrays->score_gradients;
    FOR(window, pass->window_count) {
        Size length = pass->window_lengths[window], stride = round_up(length, LANES);
        for (Size start = offset; start < offset + width; start += head_width) {
            const float *query = arrays->projections[QUERY] + start, *key = arrays->projections[KEY] + start;
            float *value = arrays->projections[VALUE] + start, *context = arrays->context + start;
            multiply_heads(arrays, probabilities, query, key, length, head_width);
            apply_softmax(probabilities, length, scale);
#define ADD_HEAD(out, a, row_stride, column_stride, b) \
    add_product(out, width, (Strided){a, row_stride, column_stride}, b, width, length, head_width, length)
            if (!gradients) {
                ADD_HEAD(context, probabilities, stride, 1, value);
                continue;
            }
            multiply_heads(arrays, scores, context, value, length, head_width);
            for (Size row = 0; row < length * stride; row += stride) {
                Floats sums = {0};
                FOR_VECTORS(n, stride) sums += VECTOR(scores + row + n) * VECTOR(probabilities + row + n);
                float mean = sum_lanes(sums);
                FOR_VECTORS(n, stride)
                    VECTOR(scores + row + n) = (VECTOR(scores + row + n) - mean) * VECTOR(probabilities + row + n) * scale;
            }
            ADD_HEAD(gradients[QUERY] + start, scores, stride, 1, key);
            ADD_HEAD(gradients[KEY] + start, scores, 1, stride, query);
            ADD_HEAD(gradients[VALUE] + start, probabilities, 1, stride, context);
        }
        offset += length * width;
    }
}

/* Passes */

static float *reserve_floats(const Pass *pass, Arrays *arrays, Size count) {
    float *start = (float *)((uintptr_t)pass->workspace + arrays->end * sizeof(float));
    arrays->end += round_up(count, 16);
    return start;
}

static Arrays locate_arrays(const Pass *pass, Size layer_index) {
    const Linear *expansion = &pass->layers->linears[EXPANSION];
    Size count = pass->token_count, width = expansion->input_width, inner_width = expansion->output_width;
    Size max_width = inner_width > 3 * width ? inner_width : 3 * width, max_length = 0;
    FOR(window, pass->window_count)
        if (pass->window_lengths[window] > max_length) max_length = round_up(pass->window_lengths[window], LANES);
    Arrays arrays = {.token_count = count, .width = width, .inner_width = inner_width};
#define RESERVE(count) reserve_floats(pass, &arrays, count)
    arrays.words = (int32_t *)RESERVE(round_up(count, TILE_ROWS) * max_width / 2);
    arrays.scales = RESERVE(count);
    arrays.left = RESERVE(pass->max_rank * max_width);
    arrays.hidden_gradients = RESERVE(count * pass->max_rank);
    arrays.transposed = RESERVE(max_length * width / pass->head_count);
    arrays.probabilities = RESERVE(max_length * max_length);
    arrays.score_gradients = RESERVE(max_length * max_length);
    arrays.context = RESERVE(count * width);
    arrays.inner = RESERVE(count * max_width);
    FOR(earlier_layer, pass->is_training ? layer_index + 1 : 1) {
        FOR(index, 3) arrays.projections[index] = RESERVE(count * width);
        FOR(index, LINEAR_COUNT) arrays.hidden[index] = RESERVE(count * pass->max_rank);
        FOR(index, 2) arrays.inverse_deviations[index] = RESERVE(count);
        if (!pass->is_training) break;
        FOR(index, 2) arrays.normalised[index] = RESERVE(count * width);
        arrays.derivatives = RESERVE(count * inner_width);
    }
    return arrays;
}

/* Return the number of floats that `Pass.workspace` must have. */
Size measure_workspace(const Pass *pass) { return locate_arrays(pass, pass->layer_count - 1).end; }

/* Replace the first layer's inputs with the last one's outputs. */
void run_forward(const Pass *pass, float *states) {
    unsigned mode = _mm_getcsr();
    _mm_setcsr(FLOAT_MODE);
    FOR(layer_index, pass->layer_count) {
        const Layer *layer = &pass->layers[layer_index];
        const Arrays arrays = locate_arrays(pass, layer_index);
        Size size = arrays.token_count * arrays.width, inner_size = arrays.token_count * arrays.inner_width;
        FOR(index, 3) add_linear(&arrays, layer, index, clear_floats(arrays.projections[index], size), states);
        clear_floats(arrays.context, size);
        run_attention(pass, &arrays, NULL);
        add_linear(&arrays, layer, ATTENTION_OUTPUT, states, arrays.context);
        normalise_rows(pass, &arrays, layer, 0, states);
        add_linear(&arrays, layer, EXPANSION, clear_floats(arrays.inner, inner_size), states);
        apply_gelu(arrays.inner, arrays.derivatives, inner_size);
        add_linear(&arrays, layer, CONTRACTION, states, arrays.inner);
        normalise_rows(pass, &arrays, layer, 1, states);
    }
    _mm_setcsr(mode);
}

/* Add to the parameters' gradients, after `run_forward` with `is_training`. Overwrites `gradients`, which are
 * those of its outputs. */
void run_backward(const Pass *pass, float *gradients) {
    unsigned mode = _mm_getcsr();
    _mm_setcsr(FLOAT_MODE);
    for (Size layer_index = pass->layer_count; layer_index--;) {
        const Layer *layer = &pass->layers[layer_index];
        const Arrays arrays = locate_arrays(pass, layer_index);
        Size size = arrays.token_count * arrays.width, inner_size = arrays.token_count * arrays.inner_width;
        differentiate_norm(&arrays, layer, 1, gradients);
        differentiate_linear(&arrays, layer, CONTRACTION, clear_floats(arrays.inner, inner_size), gradients);
        FOR_VECTORS(n, inner_size) VECTOR(arrays.inner + n) *= VECTOR(arrays.derivatives + n);
        differentiate_linear(&arrays, layer, EXPANSION, gradients, arrays.inner);
        differentiate_norm(&arrays, layer, 0, gradients);
        differentiate_linear(&arrays, layer, ATTENTION_OUTPUT, clear_floats(arrays.context, size), gradients);
        float *projections[3] = {clear_floats(arrays.inner, 3 * size), arrays.inner + size, arrays.inner + 2 * size};
        run_attention(pass, &arrays, projections);
        FOR(index, 3) differentiate_linear(&arrays, layer, index, layer_index ? gradients : NULL, projections[index]);
    }
    _mm_setcsr(mode);
}
