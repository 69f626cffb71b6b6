# Wide frames, on all of the cores

**Problem.** With features, a dispatcher relayed about 1 GB a second, however many cores it had. One goroutine read, copied, encrypted and wrote every byte.

A large frame now lands in a pooled buffer with counted references, and leaves by reference. A loop shares the reads and writes of such frames with helpers on the other cores.
