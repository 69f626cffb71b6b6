"""Two ranking models with random weights: DCN-v2, and DCN-v2 with a transformer over the shopper's history."""

from dataclasses import dataclass
from itertools import pairwise

import torch
from torch import Tensor, nn
from torch.nn import functional

FEATURES = 32  # dense, for each product
TABLE_ROWS = 100_003  # a prime. Every ID is hashed into the tables, so none is out of range
INTERESTS = 8  # the vectors that a history is summed up in


@dataclass(frozen=True)
class Shape:
    tables: int
    width: int  # of an embedding
    rank: int  # of a cross layer
    top: tuple[int, ...]
    history: int  # products
    history_width: int
    history_layers: int


SHAPES = {
    # The dense layers of MLPerf's DLRM-DCNv2, whose tables are far larger.
    "full": Shape(26, 128, 512, (1024, 1024, 512, 256), history=512, history_width=256, history_layers=4),
    # One CPU core serves a few hundred queries a second.
    "small": Shape(8, 32, 64, (256, 128), history=256, history_width=32, history_layers=1),
}


def layers(*widths: int) -> nn.Sequential:
    """Returns linear layers with ReLUs, whose outputs start out about as large as their inputs."""
    stack = nn.Sequential()
    for inputs, outputs in pairwise(widths):
        linear = nn.Linear(inputs, outputs)
        nn.init.kaiming_normal_(linear.weight, nonlinearity="relu")
        stack.extend(nn.Sequential(linear, nn.ReLU(inplace=True)))
    return stack


class Dcn(nn.Module):
    """DCN-v2 (Wang et al., 2021), stacked, with three low-rank cross layers."""

    def __init__(self, shape: Shape) -> None:
        super().__init__()
        self.tables = nn.Embedding(shape.tables * TABLE_ROWS, shape.width)
        # Each table's field is a hash of the shopper and the product. The first has the product alone.
        multipliers = torch.randint(1, TABLE_ROWS, (2, shape.tables))
        multipliers[0, 0] = 0
        self.multipliers = nn.Buffer(multipliers)
        self.starts = nn.Buffer(torch.arange(shape.tables) * TABLE_ROWS)
        self.bottom = layers(FEATURES, 4 * shape.width, 2 * shape.width, shape.width)
        joined = (shape.tables + 1) * shape.width
        self.crosses = nn.ModuleList(
            nn.Sequential(nn.Linear(joined, shape.rank, bias=False), nn.Linear(shape.rank, joined)) for _ in range(3)
        )
        self.top = layers(joined, *shape.top)
        self.head = nn.Linear(shape.top[-1], 1)

    def forward(self, shopper: Tensor, products: Tensor, features: Tensor, interests: Tensor | None = None) -> Tensor:
        """Each argument has a row for each product. Returns the chance of a click on each, in FP32."""
        fields = (shopper % TABLE_ROWS)[:, None] * self.multipliers[0]
        fields += (products % TABLE_ROWS)[:, None] * self.multipliers[1]
        embedded = self.tables(fields % TABLE_ROWS + self.starts)
        dense = self.bottom(features.to(embedded.dtype))
        if interests is not None:  # the product attends to its shopper's interests
            weights = ((interests * embedded[:, :1]).sum(2) * embedded.shape[2] ** -0.5).softmax(1)
            dense = dense + (weights[:, :, None] * interests).sum(1)
        crossed = first = torch.cat([dense, embedded.flatten(1)], 1)
        for cross in self.crosses:
            crossed = torch.addcmul(crossed, first, cross(crossed))
        logits: Tensor = self.head(self.top(crossed))
        return logits[:, 0].float().sigmoid()


class Block(nn.Module):
    """A transformer's layer, with four heads."""

    def __init__(self, width: int) -> None:
        super().__init__()
        self.project = nn.Sequential(nn.LayerNorm(width), nn.Linear(width, 3 * width))
        self.merge = nn.Linear(width, width)
        self.feed = nn.Sequential(nn.LayerNorm(width), layers(width, 4 * width), nn.Linear(4 * width, width))

    def forward(self, x: Tensor) -> Tensor:
        query, key, value = self.project(x).unflatten(2, (3, 4, -1)).permute(2, 0, 3, 1, 4)
        x = x + self.merge(functional.scaled_dot_product_attention(query, key, value).transpose(1, 2).flatten(2))
        fed: Tensor = self.feed(x)
        return x + fed


class History(nn.Module):
    """Reads each shopper's last products. It runs once for each query, however many products that has."""

    def __init__(self, shape: Shape) -> None:
        super().__init__()
        width = shape.history_width
        self.items, self.places = nn.Embedding(TABLE_ROWS, width), nn.Parameter(torch.randn(shape.history, width))
        self.blocks = nn.Sequential(*(Block(width) for _ in range(shape.history_layers)))
        self.summary = nn.Sequential(nn.LayerNorm(width), nn.Linear(width, shape.width))

    def forward(self, histories: Tensor) -> Tensor:
        """Turns [queries, history] IDs into [queries, INTERESTS, width] interests."""
        read = self.blocks(self.items(histories % TABLE_ROWS) + self.places)
        interests: Tensor = self.summary(read[:, -INTERESTS:])
        return interests
