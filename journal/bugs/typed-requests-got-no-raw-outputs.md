# A gRPC request with typed contents got no raw outputs

**How it showed.** Triton's Java example sends typed contents, and reads `raw_output_contents`. That was empty, unless the request held a Triton model's own tensors.

**What servers do,** by their source:

| server | a typed request gets |
| --- | --- |
| Triton, OpenVINO Model Server | raw outputs |
| MLServer | typed contents |
| KServe | typed contents, unless the model asks for binary outputs, gives NumPy arrays or has FP16 |

**Fix.** Raw is the rule. A model whose server calls itself `mlserver` or `kserve` is answered in kind, since its callers may read only `contents`.

| option | why not |
| --- | --- |
| always raw | A caller of MLServer that reads `contents` would get empty lists, with status OK |
| fill both | The protocol forbids it, and a caller that reads whichever is there could get each score twice |

**Cost.** A caller that read `contents` from simulated machines, or from any other server, must read the raw bytes.

**Tests.** `TestTypedContentsAreAnsweredRawUnlessTheServerAnswersInKind`, `TestGRPC`.
