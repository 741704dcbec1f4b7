# Compiled kernels for BERT's layers

**Problem.** At 1,000 clinics, a prediction took 28 ms in the median against a limit of 40, and training 0.8 CPU-s. About half of both was not matrix products, but Hugging Face's modules, PyTorch's
dispatch, oneDNN's kernel generation and padding. The products were near the limit of `float32`.
