# What `per_row=*` covers

## The problem

`*` stood for any tensor with a first dimension. For a model that declares no inputs, that is every tensor that a caller sends. A single shopper beside one product then looks like a row, and so do N request bytes beside N products.
An exception for those applied only while the model took ranking queries as they were sent, so a flag, a sample or a second output [switched it off](bugs/a-wildcard-covered-what-nobody-listed.md).

## The decision

`tensor.Signature.UseOf` says whether an input is per row, per query or unknown, and one unknown input makes a query go whole. `*` covers only what the metadata or `ranking_inputs` lists, and never request bytes. A worker divides the model's own tensors only after its probe has tried them, and a disproof holds for every kind of query.

## Options

| option | outcome |
| --- | --- |
| apply the old exception always | It mends `shopper` and `request_bytes`, and not a history under any other name |
| let a `sample_file` list the inputs | A sample shows shapes, and those can't tell a history from the products. Chosen only for a sample with one input, which is all that `*` can mean. Without that, such a model's rating fell from about 1,000 to 73 |
| never let `*` cover a declared `shopper` | Tried. Every model that broadcasts its shopper stopped sharing calls, with a true declaration. In one test 100 queries took 100 calls |
| let it cover a declared `shopper` once the model shows that it takes one for each row | Chosen. A model that reads only the first can't show that, whichever shoppers it knows |
| let any disproof stop ranking queries too | Chosen, but for a model whose only output changes its shape, as with `squeeze()`. Ranking queries ignore the shape, and have an experiment of their own |

## Cost

A model that declares no inputs goes whole under `*` alone, so a query over its `max_batch_size` fails as a direct call would. It needs `per_row=features,*` or `ranking_inputs`.
A model that takes a single shopper and ignores the probe's needs `per_row=shopper,*` to share calls among shoppers. One with request bytes in each row needs `per_row=request_bytes,*`.
