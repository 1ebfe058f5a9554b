"""What a machine holds."""


def held(method, until_set):
    async def waiting(*arguments):
        await until_set.wait()
        return await method(*arguments)

    return waiting
