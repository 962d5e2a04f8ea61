"""Small objects that a shard keeps for the replicator. They are neither logged nor frozen."""

from fidsync.rpc.router import Handlers
from fidsync.sim.database import Database
from fidsync.sim.messages import CreateState, DeleteState, GetState, ListStateKeys
from fidsync.sim.tables import Table


class StateStore:
    def __init__(self, database: Database) -> None:
        self._database = database
        self._values = database.add_table("state", Table[str, bytes](str, bytes))
        self._uncommitted_write_count = 0

    def get_handlers(self) -> Handlers:
        return {
            GetState: self._get_value,
            ListStateKeys: self._list_keys,
            CreateState: self._create_value,
            DeleteState: lambda request: self._write_value(request.key, None),
        }

    async def _get_value(self, request: GetState) -> bytes | None:
        value = self._values.get(request.key)
        await self._wait_for_writes()
        return value

    async def _list_keys(self, request: ListStateKeys) -> list[str]:
        keys = sorted(key for key in self._values.rows if key.startswith(request.prefix))
        await self._wait_for_writes()
        return keys

    async def _create_value(self, request: CreateState) -> bool:
        if request.key in self._values.rows:
            await self._wait_for_writes()
            return False
        await self._write_value(request.key, request.value)
        return True

    async def _write_value(self, key: str, value: bytes | None) -> None:
        self._values.put(key, value)
        self._uncommitted_write_count += 1
        await self._database.commit()
        self._uncommitted_write_count -= 1

    async def _wait_for_writes(self) -> None:
        """A reply must not reveal a write that a crash could still undo."""
        if self._uncommitted_write_count:
            await self._database.commit()
