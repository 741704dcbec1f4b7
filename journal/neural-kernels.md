# Compiled kernels for the neural encoder
