"""The Lustre part of `fidsync check`."""

from contextlib import closing

from fidsync.config import Config, LustreConfig
from fidsync.source.lustre import messages
from fidsync.source.lustre.messages import MGS, SetupProblem
from fidsync.source.lustre.routing import Router


def list_setup_problems(config: Config) -> list[SetupProblem]:
    """Return the problems of all nodes. Raises `FidsyncError` if an agent does not reply."""
    source = config.source
    assert isinstance(source, LustreConfig)
    roles_request = messages.GetRoles(source.file_system)
    problems_request = messages.ListSetupProblems(config.replication.consumer)
    with closing(Router(source, config.primary_tls)) as router:
        nodes = list(router.executor.map(lambda agent: agent.call(roles_request), router.agents))
        mounted_targets = {target for node in nodes for target in node.targets}
        required_targets = router.list_targets() if MGS in mounted_targets else [MGS]
        replies = router.executor.map(lambda agent: agent.call(problems_request), router.agents)
        problems = list(dict.fromkeys(problem for reply in replies for problem in reply))
    problems += [
        SetupProblem(
            f"no agent's node has mounted {target} of {source.file_system}",
            "mount it, run `fidsync agent` on its server and add that server to source.agents",
        )
        for target in required_targets
        if target not in mounted_targets
    ]
    if not any(node.is_client for node in nodes):
        description = f"no agent's node has a client mount of the root of {source.file_system}"
        problems.append(SetupProblem(description, "add a Lustre client to source.agents"))
    return problems
